// Interprets the status of a node for an administrator.

import { formatMoment } from "./format.js";

const DRAIN_LABELS = {
  administrator: "taken out",
  owner: "paused by its owner",
  in_use: "paused while in use",
  schedule: "off by its schedule",
  shutdown: "shutting down",
};
const STATE_LABELS = {
  serving: ["serving", "good"],
  spare: ["spare", "muted"],
  origin: ["origin: supplies weights", "muted"],
  excluded: ["excluded", "bad"],
  incompatible: ["cannot run the model", "bad"],
};

export const isDesktop = (node) => !node.is_origin;
export const isDown = (node) => node.state === "unreachable";
/** A node that was taken out, paused or shut down before it disconnected has not failed. */
export const hasFailed = (node) => isDown(node) && !node.drain_reasons.length;
export const isTakenOut = (node) => node.drain_reasons.includes("administrator");
export const formatDrainReasons = (reasons) =>
  reasons.map((reason) => DRAIN_LABELS[reason]).join(", ");

/** Returns the `label` of the node's state, its CSS `className`, and a `detail` that may be empty. */
export function interpretState(node) {
  const reasons = formatDrainReasons(node.drain_reasons);
  if (isDown(node)) {
    const lastSeenS = node.last_seen_unix_time_s;
    const since = lastSeenS === null ? "" : ` since ${formatMoment(lastSeenS)}`;
    if (!hasFailed(node)) {
      const detail = reasons.replace(DRAIN_LABELS.shutdown, "shut down");
      return { label: `${node.was_in_service ? "down" : "off"}${since}`, className: "muted", detail };
    }
    return { label: `${node.is_origin ? "origin, " : ""}down${since}`, className: "bad", detail: "" };
  }
  if (node.is_drain_blocked) {
    const detail = "its layers fit nowhere else: add memory, or put it back";
    return { label: "cannot be taken out", className: "warning", detail };
  }
  if (node.state === "draining") {
    return { label: reasons, className: "warning", detail: "still computing: keep it on" };
  }
  if (node.state === "drained") {
    const until = node.pause_end_unix_time_s ? ` until ${formatMoment(node.pause_end_unix_time_s)}` : "";
    const isOnlyScheduled = node.drain_reasons.join() === "schedule";
    return { label: isOnlyScheduled ? reasons + until : reasons, className: "muted", detail: "may be turned off" };
  }
  const [label, className] = STATE_LABELS[node.state];
  const failures = node.failure_count > 1 ? `${node.failure_count} recent failures` : "";
  const detail = node.explanation || (node.is_yielding ? "busy with other programs" : failures);
  if (node.is_degraded) return { label: `${label}, slow`, className: "warning", detail };
  return { label, className, detail };
}

export const needsAttention = (node) =>
  ["bad", "warning"].includes(interpretState(node).className) ||
  ["replay", "outage"].includes(node.loss_effect) || Boolean(node.explanation);

/** Splits the layers that the node computes by route. A layer may be on both routes. */
export function getRouteLayers(node, pipeline) {
  const selectLayers = (stages = []) => {
    const ownStages = stages.filter((stage) => stage.node === node.name);
    return node.owned_layers.filter((layer) =>
      ownStages.some((stage) => stage.start_layer <= layer && layer < stage.end_layer));
  };
  const [prompt, planned] = [selectLayers(pipeline?.prompt_stages), selectLayers(pipeline?.stages)];
  // During a move, a node still computes layers that the newest plan has given to another.
  const decode = node.owned_layers.filter((layer) =>
    planned.includes(layer) || !prompt.includes(layer));
  return { decode, prompt };
}

/** Requests in a pipeline that does not serve make no progress, so they count as waiting. */
export function countRequests({ load }) {
  const running = load.state === "serving" ? load.running_count : 0;
  return { running, waiting: load.running_count + load.waiting_count - running };
}
