// Measures how long the pool has had requests but no token, as far as this page has observed.

export class StallTimer {
  #lastProgress = null;

  measureDurationS(status) {
    const timeS = performance.now() / 1000;
    const tokenCounts = status.pipelines.map((pipeline) => pipeline.generated_token_count).join();
    const hasRequests = status.pipelines.some(({ load }) => load.running_count + load.waiting_count);
    if (!hasRequests || !status.is_ready) this.#lastProgress = null;
    else if (tokenCounts !== this.#lastProgress?.tokenCounts) this.#lastProgress = { tokenCounts, timeS };
    return timeS - (this.#lastProgress?.timeS ?? timeS);
  }
}
