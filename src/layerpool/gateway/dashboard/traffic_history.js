// Collects the series that the charts draw. Times are the coordinator's.

import { sum } from "./format.js";

export const MAX_WINDOW_S = 600;
/** Consecutive samples that are further apart than this have a period without data between them. */
export const MAX_SAMPLE_INTERVAL_S = 3;
const RATE_WINDOW_S = 2.5; // the leaders' counters arrive in steps

export class TrafficHistory {
  /** Samples by gateway. A restart, or a proxy before several coordinators, gives more than one. */
  gatewaySamples = new Map();
  poolSamples = [];
  #counterReadings = [];

  addSamples(status, traffic) {
    const timeS = traffic.unix_time_s;
    this.gatewaySamples.set(traffic.gateway_id, traffic.samples);
    for (const [id, samples] of this.gatewaySamples) {
      if (!(samples.at(-1)?.unix_time_s > timeS - MAX_WINDOW_S)) this.gatewaySamples.delete(id);
    }
    this.poolSamples = this.poolSamples.filter(({ unix_time_s: sampleS }) =>
      timeS - MAX_WINDOW_S < sampleS && sampleS < timeS);
    this.poolSamples.push({ unix_time_s: timeS, tokens_per_s: this.#measurePoolRate(status, timeS) });
  }

  /** Returns null without an earlier reading in the window, or if a leader's counter restarted. */
  #measurePoolRate(status, timeS) {
    const counts = new Map(status.pipelines.map((pipeline) =>
      [`${pipeline.pipeline_id}/${pipeline.leader}`, pipeline.generated_token_count]));
    this.#counterReadings = this.#counterReadings.filter((reading) =>
      timeS - RATE_WINDOW_S < reading.timeS && reading.timeS < timeS);
    const [oldest] = this.#counterReadings;
    this.#counterReadings.push({ counts, timeS });
    if (!oldest) return null;
    const increments = [...counts].map(([name, count]) => count - oldest.counts.get(name));
    const isComparable = increments.every((increment) => increment >= 0);
    return isComparable ? sum(increments) / (timeS - oldest.timeS) : null;
  }
}
