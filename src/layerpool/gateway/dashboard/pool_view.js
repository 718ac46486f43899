// The page of the pool: composes the summary, the charts, the desktops and the moves.

import { ChartsView } from "./charts_view.js";
import { getElement, render } from "./dom.js";
import { formatPeriodHash } from "./history_range.js";
import { formatError } from "./messages.js";
import { listCutovers, renderMoves, renderTransfers } from "./moves_view.js";
import { NodesView } from "./nodes_view.js";
import { renderPipelines } from "./pipelines_view.js";
import { describePoolLimits } from "./pool_limits.js";
import { renderSummary } from "./summary_view.js";
import { renderSwitches } from "./switches_view.js";

const CHART_DURATION_S = 600;
const LIMITS_INTERVAL_MS = 30000;

export class PoolView {
  #api;
  #nodesView;
  #charts;
  #status = null;
  #history = null;
  #isFetchingHistory = false;
  #limitsDueMs = 0;

  constructor(api) {
    this.#api = api;
    this.#nodesView = new NodesView(api);
    this.#charts = new ChartsView(getElement("pool-charts"), "", ["throughput", "first-token", "gap"],
      (startS, endS) => (location.hash = formatPeriodHash(startS, endS)));
  }

  setStatus(status) {
    this.#status = status;
  }

  /** The status does not wait for these, since they need the coordinator's disk and the store. */
  refreshDetails() {
    this.#refreshHistory();
    if (performance.now() < this.#limitsDueMs) return;
    this.#limitsDueMs = performance.now() + LIMITS_INTERVAL_MS;
    this.#api.fetchJson("GET", "admin/limits")
      .then((limits) => render(getElement("pool-limits"), describePoolLimits(limits)), () => {});
  }

  async #refreshHistory() {
    if (this.#isFetchingHistory) return;
    this.#isFetchingHistory = true;
    try {
      this.#history = await this.#api.fetchJson("GET", `admin/history?duration_s=${CHART_DURATION_S}`);
      render(getElement("charts-error"));
      this.#charts.render(this.#history);
    } catch (error) {
      if (error.code === "history_unavailable") render(getElement("charts-error"), formatError(error));
    }
    this.#isFetchingHistory = false;
  }

  render() {
    const status = this.#status;
    if (!status) return;
    if (this.#history) this.#charts.render(this.#history); // first: it reads sizes, which is cheap before changes
    renderSummary(status, this.#history);
    this.#nodesView.render(status);
    renderPipelines(status.pipelines);
    renderSwitches(status.switches);
    renderMoves(listCutovers(status));
    renderTransfers(status.nodes);
  }
}
