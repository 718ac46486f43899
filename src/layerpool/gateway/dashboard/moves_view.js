// The history of layer moves, and the copies that are in progress.

import { describe, describeText, getElement } from "./dom.js";
import { formatByteShare, formatCount, formatMoment, formatNamedRange } from "./format.js";
import { describeBar, renderTable } from "./widgets.js";

const MAX_ROW_COUNT = 100;

function describeMoves({ moves, moved_layer_count: movedLayerCount }) {
  if (!moves.length) return movedLayerCount ? formatCount(movedLayerCount, "layer") : "no layers";
  return moves.map((move) => describe("div", { class: "layer-move" },
    describeText("unbroken", formatNamedRange([move.start_layer, move.end_layer])),
    move.route === "prompt" ? " (prompts): " : ": ",
    `${move.source} → ${move.destination}`));
}

/** Returns the cutovers of all pipelines, newest first. */
export const listCutovers = (status) => status.pipelines.flatMap((pipeline) => pipeline.cutovers)
  .sort((a, b) => b.unix_time_s - a.unix_time_s);

export function renderMoves(cutovers) {
  const rows = cutovers.slice(0, MAX_ROW_COUNT).map((cutover) => ({
    key: `${cutover.pipeline_id}/${cutover.epoch}`,
    cells: [
      [
        describeText("unbroken", formatMoment(cutover.unix_time_s)),
        describe("small", { class: "unbroken" },
          `pipeline ${cutover.pipeline_id}, epoch ${cutover.epoch}`),
      ],
      describeMoves(cutover),
      cutover.reason,
    ],
  }));
  renderTable(getElement("moves"), ["When", "What moved", "Why"], rows, "No layer has moved.");
}

export function renderTransfers(nodes) {
  const rows = nodes.flatMap((node) => node.transfers.map((transfer) => ({ node, ...transfer })))
    .slice(0, MAX_ROW_COUNT)
    .map(({ node, layer, kind, source, completed_bytes: bytes, total_bytes: totalBytes }) => ({
      key: `${node.name}/${layer}/${kind}/${source}`,
      cells: [
        `${kind} of layer ${layer}`,
        `${source} → ${node.name}`,
        describeBar(bytes / (totalBytes || 1), formatByteShare(bytes, totalBytes), "unbroken"),
      ],
    }));
  renderTable(getElement("transfers"), ["Data", "From and to", "Progress"], rows,
    "Nothing is being copied.");
}
