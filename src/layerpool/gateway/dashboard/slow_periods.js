// Finds the periods in which users waited, and what was recorded at the same time.

import { formatCount, formatDuration, formatNames, formatNumber, formatSeconds, sum } from "./format.js";

export const LONG_WAIT_S = 10; // for a first token
const LONG_GAP_S = 3;
const SLOW_GAP_RATIO = 1.5; // to the usual mean gap
const MIN_SLOW_GAP_DURATION_S = 15;
const MERGE_INTERVAL_S = 15;
const CAUSE_LEAD_S = 5; // by which a fault may precede its effect
const MIN_QUEUE_LENGTH = 5;
const BURST_RATIO = 2; // to the requests in the points before
const PRECEDING_POINT_COUNT = 8;
const FULL_CACHE_RATIO = 0.9;
const LONG_PROMPT_TOKEN_COUNT = 2000;

const getMaximum = (points, field) => Math.max(...points.map((point) => point[field] ?? 0), 0);
const getTotal = (points, field) => sum(points.map((point) => point[field]));
const countRequests = (point) => point.max_running_count + point.max_waiting_count;

function getQuantile(values, fraction) {
  return values.toSorted((a, b) => a - b)[Math.floor(fraction * values.length)] ?? 0;
}

function mergeIntervals(intervals, maxDistanceS) {
  const merged = [];
  for (const { startS, endS } of intervals.toSorted((a, b) => a.startS - b.startS)) {
    if (merged.at(-1)?.endS + maxDistanceS >= startS) merged.at(-1).endS = Math.max(merged.at(-1).endS, endS);
    else merged.push({ startS, endS });
  }
  return merged;
}

/** A long wait is recorded at its end, so its interval begins before its point. */
function findIntervals({ points, events, step_s: stepS }, usualGapS) {
  const getInterval = (point, leadS = 0) =>
    ({ startS: point.unix_time_s - (leadS > stepS ? leadS - stepS : 0), endS: point.unix_time_s + stepS });
  const selectLong = (field, minimumS) => points.filter((point) => point[field] >= minimumS)
    .map((point) => getInterval(point, point[field]));
  const slowGaps = points.filter((point) => point.mean_gap_s > SLOW_GAP_RATIO * usualGapS);
  return mergeIntervals([
    ...selectLong("max_first_token_s", LONG_WAIT_S),
    ...selectLong("max_gap_s", LONG_GAP_S),
    ...points.filter((point) => point.refusal_count).map((point) => getInterval(point)),
    ...mergeIntervals(slowGaps.map((point) => getInterval(point)), Math.max(4 - stepS, 0))
      .filter(({ startS, endS }) => endS - startS >= MIN_SLOW_GAP_DURATION_S),
    ...events.filter(({ kind }) => kind === "outage")
      .map((event) => ({ startS: event.start_unix_time_s, endS: event.end_unix_time_s })),
  ], MERGE_INTERVAL_S);
}

function listEffects(points, events, usualGapS) {
  const outageS = sum(events.filter(({ kind }) => kind === "outage")
    .map((event) => event.end_unix_time_s - event.start_unix_time_s));
  const [waitS, pauseS] = ["max_first_token_s", "max_gap_s"].map((field) => getMaximum(points, field));
  const gapS = getQuantile(points.map((point) => point.mean_gap_s).filter(Boolean), 0.5);
  const [refusalCount, errorCount] = ["refusal_count", "error_count"].map((field) => getTotal(points, field));
  return [
    outageS > 0 && `The pool did not serve for ${formatDuration(outageS)}.`,
    waitS >= LONG_WAIT_S && `First tokens took up to ${formatSeconds(waitS)}.`,
    pauseS >= LONG_GAP_S && `Answers paused for up to ${formatSeconds(pauseS)}.`,
    gapS > SLOW_GAP_RATIO * usualGapS &&
      `Tokens came every ${formatSeconds(gapS)} instead of ${formatSeconds(usualGapS)}.`,
    refusalCount > 0 && `${formatCount(refusalCount, "request")} refused.`,
    errorCount > 0 && `${formatCount(errorCount, "request")} ended with an error.`,
  ].filter(Boolean);
}

function listLoadCauses(points, events, precedingCount, usualCount) {
  const [arrivalCount, waitingCount] = [getTotal(points, "request_count"), getMaximum(points, "max_waiting_count")];
  const peakCount = Math.max(...points.map(countRequests), 0);
  const formatLoad = (label, baseCount) => peakCount >= Math.max(BURST_RATIO * baseCount, MIN_QUEUE_LENGTH) &&
    `${label}: up to ${formatNumber(peakCount)} requests at once, instead of ${formatNumber(baseCount)}.`;
  const [key] = events.filter(({ kind }) => kind === "key_waiting").sort((a, b) => b.value - a.value);
  const promptTokenCount = getTotal(points, "prompt_token_count") / arrivalCount;
  return [
    formatLoad("A burst", precedingCount) || formatLoad("High load", usualCount),
    waitingCount >= MIN_QUEUE_LENGTH && `Up to ${formatNumber(waitingCount)} requests waited` +
      (key ? `; the key “${key.subject}” had the most.` : "."),
    promptTokenCount >= LONG_PROMPT_TOKEN_COUNT && `Long prompts: ${formatNumber(promptTokenCount)} tokens on average.`,
    getMaximum(points, "max_cache_ratio") >= FULL_CACHE_RATIO && "The memory for the cache was full.",
  ];
}

/** The gravest come first. A node that had been absent for long explains no change. */
function listCauses(points, events, startS, loadCauses) {
  const listNames = (kind, minStartS) => [...new Set(events
    .filter((event) => event.kind === kind && event.start_unix_time_s >= minStartS).map((event) => event.subject))];
  const formatSubjects = (kind, text, minStartS = startS - CAUSE_LEAD_S) => {
    const names = listNames(kind, minStartS);
    return names.length > 0 && `${formatNames(names.sort())} ${text}.`;
  };
  const [slowCount, moveCount] = [getMaximum(points, "max_slow_count"), getTotal(points, "move_count")];
  const namedCount = sum(["desktop_slow", "desktop_busy"].map((kind) => listNames(kind, -Infinity).length));
  return [
    formatSubjects("coordinator_down", "stopped"),
    ...new Set(events.filter(({ kind }) => kind === "outage").map((event) => event.detail)),
    formatSubjects("not_serving", "could not serve"),
    formatSubjects("pipeline_stopped", "did not serve", -Infinity),
    ...loadCauses,
    formatSubjects("desktop_down", "went down"),
    formatSubjects("desktop_excluded", "lost connections or kept failing"),
    formatSubjects("desktop_paused", "left service"),
    ...(namedCount < slowCount // a long range omits events
      ? [`Up to ${formatCount(slowCount, "desktop")} slow or busy with other programs.`]
      : [
        formatSubjects("desktop_busy", "gave way to other programs", -Infinity),
        formatSubjects("desktop_slow", "ran below the usual speed", -Infinity),
      ]),
    events.some(({ kind }) => kind === "rebalancing_off") && "Rebalancing was off.",
    moveCount > 0 && `Layers moved ${moveCount === 1 ? "once" : `${formatNumber(moveCount)} times`}.`,
  ].filter(Boolean);
}

/** Returns periods with `startS`, `endS`, `effects` and `causes`, oldest first. */
export function findSlowPeriods(history) {
  const usualGapS = getQuantile(history.points.map((point) => point.mean_gap_s).filter(Boolean), 0.25);
  const usualRequestCount = getQuantile(history.points.map(countRequests), 0.25);
  return findIntervals(history, usualGapS).map(({ startS, endS }) => {
    const points = history.points.filter((point) =>
      startS < point.unix_time_s + history.step_s && point.unix_time_s < endS);
    const events = history.events.filter((event) =>
      startS - CAUSE_LEAD_S <= event.end_unix_time_s && event.start_unix_time_s < endS);
    const precedingPoints = history.points.filter((point) => point.unix_time_s + history.step_s <= startS)
      .slice(-PRECEDING_POINT_COUNT);
    const precedingCount = precedingPoints.length ? getQuantile(precedingPoints.map(countRequests), 0.5) : Infinity;
    const causes = listCauses(points, events, startS, listLoadCauses(points, events, precedingCount, usualRequestCount));
    return { startS, endS, effects: listEffects(points, events, usualGapS), causes };
  }).filter(({ effects }) => effects.length);
}
