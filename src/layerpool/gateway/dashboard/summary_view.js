// The pool's health, its diagnoses and its headline figures.

import { describe, describeText, getElement, render } from "./dom.js";
import { formatCount, formatDuration, formatNumber, formatPercent, sum } from "./format.js";
import { describeMessage } from "./messages.js";
import { countRequests, hasFailed, isDesktop, isDown } from "./node_state.js";
import { LONG_WAIT_S } from "./slow_periods.js";

const MAX_POINT_AGE_S = 6;

/** Returns the `label` and the CSS `className` of what any key may know of the pool's health. */
export function interpretReadiness({ is_ready: isReady, is_admitting: isAdmitting }) {
  if (isReady) return { label: "Ready", className: "good" };
  return isAdmitting ? { label: "Loading: requests wait", className: "warning" }
    : { label: "Refusing requests", className: "bad" };
}

function formatWait({ request_count: requestCount, max_wait_s: waitS }, stallDurationS) {
  if (waitS >= LONG_WAIT_S) {
    return `Users wait: ${formatCount(requestCount, "request")} without a first token, for up to ${formatDuration(waitS)}`;
  }
  return stallDurationS >= LONG_WAIT_S && `Requests wait: no token for ${formatDuration(stallDurationS)}`;
}

function interpretFaults(status, stallDurationS) {
  const desktops = status.nodes.filter(isDesktop);
  if (desktops.every(isDown)) return { label: "No desktops are connected", className: "bad" };
  if (!status.is_ready) return interpretReadiness(status);
  const failedCount = desktops.filter(hasFailed).length;
  const slowCount = desktops.filter((node) => node.is_degraded).length;
  const stoppedCount = status.pipelines.filter(({ load }) => load.state !== "serving").length;
  const [fault] = [
    stoppedCount && `${stoppedCount} of ${formatCount(status.pipelines.length, "pipeline")} not serving`,
    failedCount && `${failedCount} of ${formatCount(desktops.length, "desktop")} down`,
    status.warnings.some(({ cause }) => cause !== "rebalancing_off") && "warnings",
    slowCount && formatCount(slowCount, "slow desktop"),
  ].filter(Boolean);
  const labels = [
    formatWait(status.first_token_wait, stallDurationS),
    fault && `Serving, with ${fault}`,
  ].filter(Boolean);
  return labels.length ? { label: labels.join(" · "), className: "warning" } : interpretReadiness(status);
}

/** Like `interpretReadiness`, for an administrator. */
export function interpretHealth(status, stallDurationS) {
  const { label, className } = interpretFaults(status, stallDurationS);
  if (status.is_rebalancing_enabled) return { label, className };
  return { label: `${label} · rebalancing off`, className: className === "bad" ? "bad" : "warning" };
}

function describeDiagnosis(diagnosis, className, effect = "") {
  return describe("p", { key: `${diagnosis.cause}/${diagnosis.remedy}`, class: `banner ${className}` },
    describe("b", {}, describeMessage(effect + diagnosis.message)), " ",
    describeMessage(diagnosis.dashboard_remedy || diagnosis.remedy));
}

function describeOutage({ outage, is_admitting: isAdmitting }) {
  if (!isAdmitting) return describeDiagnosis(outage, "bad", "New requests are refused. ");
  const className = outage.cause === "loading" ? "warning" : "bad";
  return describeDiagnosis(outage, className, "New requests are accepted, and wait. ");
}

/** `history` has the last minutes, and is null while they are unknown. */
export function renderSummary(status, history) {
  const points = history?.points ?? [];
  const recentPoints = points.filter((point) => point.unix_time_s >= history.end_unix_time_s - MAX_POINT_AGE_S);
  const sumField = (items, name) => sum(items.map((item) => item[name]));
  const lookupCount = sumField(points, "looked_up_token_count");
  const sumLoads = (name) => sum(status.pipelines.map((pipeline) => pipeline.load[name]));
  const requestCounts = status.pipelines.map(countRequests);
  const cacheCapacity = sumLoads("cache_token_capacity");
  const desktops = status.nodes.filter(isDesktop);
  const assessed = desktops.filter((node) => node.loss_effect !== null);
  const formatShare = (nodes, isCounted) => `${nodes.filter(isCounted).length} of ${nodes.length}`;
  const figures = {
    "tokens per second":
      recentPoints.length ? formatNumber(sumField(recentPoints, "tokens_per_s") / recentPoints.length) : "–",
    "running requests": formatNumber(sum(requestCounts.map(({ running }) => running))),
    [status.is_admitting ? "waiting requests" : "earlier requests on hold"]:
      formatNumber(sum(requestCounts.map(({ waiting }) => waiting))),
    "cache in use": cacheCapacity ? formatPercent(sumLoads("cache_token_count") / cacheCapacity) : "–",
    "prompt tokens reused": lookupCount ? formatPercent(sumField(points, "reused_token_count") / lookupCount) : "–",
    "desktops connected": formatShare(desktops, (node) => !isDown(node)),
    "can be lost without a replay":
      assessed.length ? formatShare(assessed, (node) => node.loss_effect === "none") : "–",
    [status.coordinators.length === 1 ? "coordinator" : "coordinators"]: status.coordinators.length,
  };
  render(getElement("summary"), Object.entries(figures).map(([label, value]) =>
    describe("div", {}, describe("strong", {}, value), " ", describeText("muted", label))));
  render(getElement("diagnoses"),
    status.outage && describeOutage(status),
    status.warnings.map((warning) => describeDiagnosis(warning, "warning")));
}
