// Collects the series that the charts draw. Times are the coordinator's.

import { sum } from "./format.js";

export const MAX_WINDOW_S = 600;
/** A line is interrupted between samples that are further apart than this. */
export const MAX_SAMPLE_INTERVAL_S = 3;
const RATE_WINDOW_S = 2.5; // the leaders' counters arrive in steps

/** Several gateways report the same outage. */
function mergeOutages(outages) {
  const merged = [];
  for (const outage of outages.sort((a, b) => a.startS - b.startS)) {
    const previous = merged.findLast(({ kind }) => kind === outage.kind);
    if (previous?.endS >= outage.startS) previous.endS = Math.max(previous.endS, outage.endS);
    else merged.push({ ...outage });
  }
  return merged;
}

export class TrafficHistory {
  /** Samples by gateway. A restart, or a proxy before several coordinators, gives more than one. */
  gatewaySamples = new Map();
  poolSamples = [];
  /** How long requests have been present without any token, as far as this page has observed. */
  stallDurationS = 0;
  #lastProgress = null;
  #gatewayLogs = new Map();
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
    this.#gatewayLogs.set(traffic.gateway_id, {
      startS: traffic.start_unix_time_s ?? timeS, // a 0.4.0 gateway behind a proxy has no log
      endS: timeS,
      outages: (traffic.outages ?? []).map((outage) =>
        ({ kind: outage.kind, startS: outage.start_unix_time_s, endS: outage.end_unix_time_s })),
    });
    this.#measureStall(status, timeS);
  }

  /** The start of the longest history that a gateway has reported. */
  get startS() {
    return Math.min(...[...this.#gatewayLogs.values()].map((log) => log.startS));
  }

  /** Returns the outages of all gateways, and the periods between their histories, oldest first. */
  listOutages() {
    const outages = [];
    let coveredUntilS = this.startS;
    for (const log of [...this.#gatewayLogs.values()].sort((a, b) => a.startS - b.startS)) {
      if (coveredUntilS < log.startS) {
        outages.push({ kind: "no_data", startS: coveredUntilS, endS: log.startS });
      }
      coveredUntilS = Math.max(coveredUntilS, log.endS);
      outages.push(...log.outages);
    }
    return mergeOutages(outages);
  }

  #measureStall(status, timeS) {
    const tokenCounts = status.pipelines.map((pipeline) => pipeline.generated_token_count).join();
    const hasRequests = status.pipelines.some(({ load }) => load.running_count + load.waiting_count);
    if (!hasRequests || !status.is_ready) this.#lastProgress = null;
    else if (tokenCounts !== this.#lastProgress?.tokenCounts) this.#lastProgress = { tokenCounts, timeS };
    this.stallDurationS = timeS - (this.#lastProgress?.timeS ?? timeS);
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
