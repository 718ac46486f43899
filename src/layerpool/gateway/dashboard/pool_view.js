// The page of the pool: composes the summary, the charts, the desktops and the moves.

import { renderCharts } from "./charts_view.js";
import { listCutovers, renderMoves, renderTransfers } from "./moves_view.js";
import { NodesView } from "./nodes_view.js";
import { renderPipelines } from "./pipelines_view.js";
import { renderSummary } from "./summary_view.js";
import { TrafficHistory } from "./traffic_history.js";

export class PoolView {
  #history = new TrafficHistory();
  #nodesView;
  #status = null;
  #prefixHitRate = null;

  constructor(api) {
    this.#nodesView = new NodesView(api);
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
    renderCharts(this.#history, cutovers); // first: it reads sizes, which is cheap before changes
    renderSummary(status, this.#history.poolSamples.at(-1).tokens_per_s, this.#prefixHitRate);
    this.#nodesView.render(status);
    renderPipelines(status.pipelines);
    renderMoves(cutovers);
    renderTransfers(status.nodes);
  }
}
