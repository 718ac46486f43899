// The page of the pool: composes the summary, the charts, the desktops and the moves.

import { ChartsView } from "./charts_view.js";
import { getElement, render } from "./dom.js";
import { formatPeriodHash } from "./history_range.js";
import { formatError } from "./messages.js";
import { listCutovers, renderMoves, renderTransfers } from "./moves_view.js";
import { NodesView } from "./nodes_view.js";
import { renderPipelines } from "./pipelines_view.js";
import { renderSummary } from "./summary_view.js";
import { renderSwitches } from "./switches_view.js";

const CHART_DURATION_S = 600;

export class PoolView {
  #api;
  #nodesView;
  #charts;
  #status = null;
  #history = null;
  #isFetchingHistory = false;

  constructor(api) {
    this.#api = api;
    this.#nodesView = new NodesView(api);
    this.#charts = new ChartsView(getElement("pool-charts"), "", ["throughput", "first-token", "gap"],
      (startS, endS) => (location.hash = formatPeriodHash(startS, endS)));
  }

  setStatus(status) {
    this.#status = status;
  }

  /** The status does not wait for this, since the history needs the coordinator's disk. */
  async refreshHistory() {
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
