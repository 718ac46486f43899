// The pool's health, its diagnoses and its headline figures.

import { describe, describeText, getElement, render } from "./dom.js";
import { formatCount, formatNumber, formatPercent, sum } from "./format.js";
import { countRequests, isDesktop, isDown } from "./node_state.js";

/** Returns the `label` and the CSS `className` of the pool's health. */
export function interpretHealth(status) {
  const desktops = status.nodes.filter(isDesktop);
  const downCount = desktops.filter(isDown).length;
  if (downCount === desktops.length) return { label: "No desktops are connected", className: "bad" };
  if (!status.is_ready) return { label: "Refusing requests", className: "bad" };
  if (downCount) {
    const label = `Serving, with ${downCount} of ${formatCount(desktops.length, "desktop")} down`;
    return { label, className: "warning" };
  }
  if (status.warnings.length) return { label: "Serving, with warnings", className: "warning" };
  return { label: "Ready", className: "good" };
}

function describeDiagnosis({ message, remedy }, className) {
  return describe("p", { class: `banner ${className}` }, describe("b", {}, message), ` ${remedy}`);
}

/** `tokensPerS` and `prefixHitRate` are null while they are unknown. */
export function renderSummary(status, tokensPerS, prefixHitRate) {
  const sumLoads = (name) => sum(status.pipelines.map((pipeline) => pipeline.load[name]));
  const requestCounts = status.pipelines.map(countRequests);
  const cacheCapacity = sumLoads("cache_token_capacity");
  const desktops = status.nodes.filter(isDesktop);
  const assessed = desktops.filter((node) => node.survives_loss !== null);
  const formatShare = (nodes, isCounted) => `${nodes.filter(isCounted).length} of ${nodes.length}`;
  const figures = {
    "tokens per second": tokensPerS === null ? "–" : formatNumber(tokensPerS),
    "running requests": formatNumber(sum(requestCounts.map(({ running }) => running))),
    "waiting requests": formatNumber(sum(requestCounts.map(({ waiting }) => waiting))),
    "cache in use": cacheCapacity ? formatPercent(sumLoads("cache_token_count") / cacheCapacity) : "–",
    "prompt tokens reused": prefixHitRate === null ? "–" : formatPercent(prefixHitRate),
    "desktops connected": formatShare(desktops, (node) => !isDown(node)),
    "can be lost without a replay":
      assessed.length ? formatShare(assessed, (node) => node.survives_loss) : "–",
    "coordinators": status.coordinators.length,
  };
  render(getElement("summary"), Object.entries(figures).map(([label, value]) =>
    describe("div", {}, describe("strong", {}, value), " ", describeText("muted", label))));
  render(getElement("diagnoses"),
    status.outage && describeDiagnosis(status.outage, "bad"),
    status.warnings.map((warning) => describeDiagnosis(warning, "warning")));
}
