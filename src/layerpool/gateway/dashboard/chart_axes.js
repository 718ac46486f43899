// Selects the scales and the ticks of a chart.

import { formatDay, formatMinute, formatTime } from "./format.js";

const DAY_S = 86400;
const LINEAR_FACTORS = [1, 2, 4, 6, 8, 10];
const TICK_INTERVALS_S = [
  5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, DAY_S, 2 * DAY_S,
  4 * DAY_S,
];
const MIN_DECADE = -3;
const MAX_DECADE_TICK_COUNT = 5;

/** `getFraction` maps a value to its height, from 0 to 1. */
export function createLinearScale(values) {
  const maximum = Math.max(...values, 2);
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  const end = magnitude * LINEAR_FACTORS.find((factor) => factor * magnitude >= maximum);
  return { ticks: [0, end / 2, end], getFraction: (value) => value / end };
}

/** A mean of 0.05 s stays readable beside a pause of a minute. */
export function createLogarithmicScale(values) {
  const decades = (values.length ? values : [0.1, 1])
    .map((value) => Math.max(Math.log10(value), MIN_DECADE));
  const start = Math.floor(Math.min(...decades));
  const end = Math.max(Math.ceil(Math.max(...decades)), start + 1);
  const stride = Math.ceil((end - start + 1) / MAX_DECADE_TICK_COUNT);
  const tickCount = Math.floor((end - start) / stride) + 1;
  return {
    ticks: Array.from({ length: tickCount }, (_, index) => 10 ** (end - stride * index)),
    getFraction: (value) => Math.max(Math.log10(value) - start, 0) / (end - start),
  };
}

/** Returns at most `maxCount` round local times, with their labels. */
export function listTimeTicks(startS, endS, maxCount) {
  const intervalS = TICK_INTERVALS_S.find((x) => (endS - startS) / x <= maxCount) ?? 7 * DAY_S;
  const getOffsetS = (timeS) => 60 * new Date(1000 * timeS).getTimezoneOffset();
  const ticks = [];
  let localS = Math.ceil((startS - getOffsetS(startS)) / intervalS) * intervalS;
  for (; localS + getOffsetS(endS) <= endS; localS += intervalS) {
    const timeS = localS + getOffsetS(localS + getOffsetS(startS));
    const format = localS % DAY_S === 0 ? formatDay : intervalS < 60 ? formatTime : formatMinute;
    ticks.push({ timeS, label: format(timeS) });
  }
  return ticks;
}
