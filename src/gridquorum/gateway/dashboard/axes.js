// An axis has a domain, ticks, a format, and `project`, which maps the domain to 0..1.

import { HOUR_MS, INTERVAL_MS, formatDay, formatTime } from "./format.js";

function createAxis(low, high, ticks, format, transform = (value) => value) {
  const project = (value) => (transform(value) - transform(low)) / (transform(high) - transform(low));
  return { low, high, ticks, format, project };
}

function listMultiples(low, high, step) {
  const first = Math.ceil(low / step - 1e-9);
  const count = Math.floor(high / step + 1e-9) - first + 1;
  return Array.from({ length: count }, (_, index) => (first + index) * step);
}

// `minStep` is the least difference that `format` shows.
export function createLinearAxis(values, format, { stepCount = 4, minStep = 0.1 } = {}) {
  const [least, most] = values.length ? [Math.min(...values), Math.max(...values)] : [0, 0];
  const exactStep = Math.max((most - least) / stepCount, minStep);
  const power = 10 ** Math.floor(Math.log10(exactStep));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= exactStep * (1 - 1e-9));
  const low = Math.floor(least / step) * step;
  const high = Math.max(Math.ceil(most / step) * step, low + step);
  return createAxis(low, high, listMultiples(low, high, step), format);
}

// All values must be positive.
export function createLogAxis(values, format) {
  const first = Math.floor(Math.log10(Math.min(...values)));
  const last = Math.max(Math.ceil(Math.log10(Math.max(...values))), first + 1);
  const ticks = listMultiples(first, last, last - first > 6 ? 2 : 1).map((exponent) => 10 ** exponent);
  return createAxis(10 ** first, 10 ** last, ticks, format, Math.log10);
}

// `minLabelSpacingMs` is the time that one label covers. Each day's first tick has its date below the time.
export function createTimeAxis(lowMs, highMs, minLabelSpacingMs) {
  const stepHours = [1, 2, 3, 6, 12].find((hours) => hours * HOUR_MS >= minLabelSpacingMs) ?? 24;
  const ticks = listMultiples(lowMs, highMs, INTERVAL_MS).filter((timeMs) => {
    const time = new Date(timeMs);
    return time.getMinutes() === 0 && time.getHours() % stepHours === 0;
  });
  const startsDay = (index) =>
    index < ticks.length && formatDay(ticks[index]) !== formatDay(ticks[index - 1] ?? 0);
  // The dates of two adjacent ticks would overlap.
  const formatDate = (timeMs, index) => startsDay(index) && (index > 0 || !startsDay(1)) && formatDay(timeMs);
  return { ...createAxis(lowMs, highMs, ticks, formatTime), formatDate };
}
