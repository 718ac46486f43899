// The page of the last seven days: its range, its charts and its tables.

import { CHARTS } from "./chart_definitions.js";
import { ChartsView } from "./charts_view.js";
import { describe, getElement, render } from "./dom.js";
import { formatCount, formatDuration, formatMoment, formatNumber, sum } from "./format.js";
import { formatPeriodHash, formatRangeHash, MAX_DURATION_S, MIN_DURATION_S, readRange } from "./history_range.js";
import { renderEvents, renderSlowPeriods } from "./history_tables.js";
import { formatError } from "./messages.js";
import { findSlowPeriods } from "./slow_periods.js";

const PRESETS = { "10 min": 600, "1 h": 3600, "6 h": 6 * 3600, "24 h": 86400, "7 days": MAX_DURATION_S };
const ZOOM_RATIO = 3;
const MAX_REFRESH_INTERVAL_S = 15;

export class HistoryView {
  #api;
  #charts;
  #history = null;
  #requestedHash = null;
  #refreshDueMs = 0;

  constructor(api) {
    this.#api = api;
    this.#charts = new ChartsView(getElement("history-charts"), "history-", Object.keys(CHARTS),
      (startS, endS) => (location.hash = formatPeriodHash(startS, endS)));
    getElement("event-filter").onchange = () => this.render();
  }

  /** Fetches a new range at once, and the same range about once for each of its steps. */
  async refreshHistory() {
    const hash = location.hash;
    if (hash === this.#requestedHash && performance.now() < this.#refreshDueMs) return;
    getElement("history-view").ariaBusy = hash !== this.#requestedHash;
    [this.#requestedHash, this.#refreshDueMs] = [hash, Infinity];
    this.#renderControls();
    const { durationS, endS } = readRange();
    const path = `admin/history?duration_s=${durationS}${endS === null ? "" : `&end_unix_time_s=${endS}`}`;
    const [history, error] = await this.#api.fetchJson("GET", path).then((x) => [x], (x) => [null, x]);
    if (hash !== this.#requestedHash || error?.name === "AbortError") return;
    const message = error ?? (history.write_error && { message: history.write_error });
    render(getElement("history-error"), message ? formatError(message) : null);
    this.#refreshDueMs = performance.now() + 1000 * Math.min(history?.step_s ?? 1, MAX_REFRESH_INTERVAL_S);
    if (error) return;
    getElement("history-view").ariaBusy = false;
    this.#history = history;
    this.render();
  }

  render() {
    const history = this.#history;
    if (!history) return;
    const periods = findSlowPeriods(history);
    this.#charts.render(history, periods);
    this.#renderControls();
    renderSlowPeriods(periods, history);
    renderEvents(history);
    const requestCount = sum(history.points.map((point) => point.request_count));
    const tokenCount = sum(history.points.map((point) => point.token_count));
    const endText = history.end_unix_time_s < history.last_unix_time_s ? formatMoment(history.end_unix_time_s) : "now";
    render(getElement("range-text"),
      describe("b", {}, `${formatMoment(history.start_unix_time_s)} to ${endText}`),
      ` · ${formatCount(requestCount, "request")}, ${formatNumber(tokenCount)} tokens`);
    render(getElement("history-note"),
      `A point is ${formatDuration(history.step_s)}. Recorded since ${formatMoment(history.first_unix_time_s)}.`);
  }

  #renderControls() {
    const { durationS, endS } = readRange();
    const lastS = this.#history?.last_unix_time_s ?? Date.now() / 1000;
    const visibleEndS = Math.min(endS ?? lastS, lastS);
    const describeLink = (label, range, attributes = {}) => describe("a",
      { href: range && formatRangeHash(range), "aria-disabled": range ? null : "true", ...attributes }, label);
    const createRange = (newDurationS, newEndS) => ({ durationS: newDurationS, endS: newEndS < lastS ? newEndS : null });
    const zoomRange = (newDurationS) =>
      createRange(newDurationS, endS === null ? lastS : visibleEndS + (newDurationS - durationS) / 2);
    const recordedS = visibleEndS - (this.#history?.first_unix_time_s ?? 0);
    render(getElement("range-presets"), Object.entries(PRESETS).map(([label, presetS]) =>
      describeLink(label, { durationS: presetS, endS: null },
        { "aria-current": endS === null && presetS === durationS ? "true" : null })));
    render(getElement("range-steps"),
      describeLink("Earlier", recordedS > durationS ? createRange(durationS, visibleEndS - durationS / 2) : null),
      describeLink("Later", endS === null ? null : createRange(durationS, visibleEndS + durationS / 2)),
      describeLink("Zoom in", durationS > MIN_DURATION_S ? zoomRange(Math.min(durationS, recordedS) / ZOOM_RATIO) : null),
      describeLink("Zoom out", durationS < MAX_DURATION_S ? zoomRange(durationS * ZOOM_RATIO) : null));
  }
}
