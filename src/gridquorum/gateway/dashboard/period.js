// The intervals that a card shows, and its chart over them.
//
// A `view` has `timeMs`, the time that the data holds for; `isLive`, whether that is the present; `range`,
// which is "day" or "near"; and `currency`.

import { createLinearAxis, createTimeAxis } from "./axes.js";
import { createChart } from "./chart.js";
import { HOUR_MS, INTERVAL_MS, formatInterval, formatPower, formatTime } from "./format.js";

export const NO_SCHEDULE = "No schedule has been published yet.";
const NEAR_RANGE_MS = 3 * HOUR_MS;

// Returns the interval that contains the view's time, and all later ones.
export const listUpcomingIntervals = (intervals, { timeMs }) =>
  intervals.filter(({ start }) => Date.parse(start) + INTERVAL_MS > timeMs);

export function createPanel(series, { height, format = formatPower, hasZero, stepCount, minStep }) {
  const values = series.flatMap(({ points }) => points.map(([, y]) => y));
  const y = createLinearAxis(hasZero ? [0, ...values] : values, format, { stepCount, minStep });
  return { height, series, y };
}

export class Period {
  constructor(intervals, view) {
    const all = intervals.map((interval) => ({ ...interval, startMs: Date.parse(interval.start) }));
    const near = all.filter(({ startMs }) => Math.abs(startMs - view.timeMs) <= NEAR_RANGE_MS);
    this.intervals = view.range === "near" && near.length ? near : all;
    this.view = view;
  }

  listPoints(getValue) {
    return this.intervals
      .map((interval) => [interval.startMs, getValue(interval)])
      .filter(([, y]) => y != null);
  }

  createChart(title, panels) {
    const { timeMs, isLive } = this.view;
    const positions = this.intervals.map(({ startMs }) => startMs);
    const [lowMs, highMs] = [Math.min(timeMs, ...positions), Math.max(timeMs, ...positions) + INTERVAL_MS];
    const label = isLive ? "now" : formatTime(timeMs);
    return createChart({
      title,
      createXAxis: (labelCount) => createTimeAxis(lowMs, highMs, (highMs - lowMs) / labelCount),
      positions,
      defaultPosition: timeMs - (timeMs % INTERVAL_MS),
      formatPosition: formatInterval,
      cursorOffset: INTERVAL_MS / 2,
      panels: panels.map((panel, index) => ({
        ...panel,
        rules: [{ x: timeMs, label: index === 0 && label, tone: "neutral" }],
      })),
    });
  }
}
