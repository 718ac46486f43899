// The page of the pool: composes the summary, the charts, the desktops and the moves.

import { renderCharts } from "./charts_view.js";
import { listCutovers, renderMoves, renderTransfers } from "./moves_view.js";
import { NodesView } from "./nodes_view.js";
import { renderOutages } from "./outages_view.js";
import { renderPipelines } from "./pipelines_view.js";
import { renderSummary } from "./summary_view.js";
import { renderSwitches } from "./switches_view.js";
import { TrafficHistory } from "./traffic_history.js";

export class PoolView {
  #history = new TrafficHistory();
  #nodesView;
  #status = null;
  #prefixHitRate = null;

  constructor(api) {
    this.#nodesView = new NodesView(api);
  }

  get stallDurationS() {
    return this.#history.stallDurationS;
  }

  addData(status, traffic) {
    this.#status = status;
    this.#history.addSamples(status, traffic);
    const queryCount = traffic.prefix_query_count;
    this.#prefixHitRate = queryCount ? traffic.prefix_hit_count / queryCount : null;
  }

  render() {
    const status = this.#status;
    if (!status) return;
    const cutovers = listCutovers(status);
    const outages = this.#history.listOutages();
    // First: it reads sizes, which is cheap before changes.
    renderCharts(this.#history, outages, cutovers);
    renderSummary(status, this.#history.poolSamples.at(-1).tokens_per_s, this.#prefixHitRate);
    this.#nodesView.render(status);
    renderPipelines(status.pipelines);
    renderSwitches(status.switches);
    renderOutages(outages, this.#history.startS);
    renderMoves(cutovers);
    renderTransfers(status.nodes);
  }
}
