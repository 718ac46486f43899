// The range of the history view. It is in the URL, so that Back and a bookmark restore it.

export const MIN_DURATION_S = 60;
export const MAX_DURATION_S = 7 * 86400;
const DEFAULT_DURATION_S = 6 * 3600;

const clampDuration = (durationS) =>
  Math.min(Math.max(Math.round(durationS), MIN_DURATION_S), MAX_DURATION_S);

/** Returns `durationS`, and `endS`, which is null for a range that follows the present. */
export function readRange() {
  const parameters = new URLSearchParams(location.hash.split("?")[1]);
  const readInteger = (name) => (/^\d{1,11}$/.test(parameters.get(name)) ? Number(parameters.get(name)) : null);
  return { durationS: clampDuration(readInteger("duration") ?? DEFAULT_DURATION_S), endS: readInteger("end") };
}

export const formatRangeHash = ({ durationS, endS }) =>
  `#history?duration=${clampDuration(durationS)}${endS === null ? "" : `&end=${Math.round(endS)}`}`;

/** Returns the hash of a range that is centred on a period, and `ratio` times as long. */
export function formatPeriodHash(startS, endS, ratio = 1, minDurationS = MIN_DURATION_S) {
  const durationS = clampDuration(Math.max(ratio * (endS - startS), minDurationS));
  return formatRangeHash({ durationS, endS: (startS + endS + durationS) / 2 });
}
