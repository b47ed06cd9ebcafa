// The row of summary figures.

import { createNote, html } from "./dom.js";
import {
  MARKETS,
  formatDayTime,
  formatInterval,
  formatName,
  formatNumber,
  formatPrice,
  formatTime,
} from "./format.js";
import { isMarketUsed } from "./markets.js";
import { NO_SCHEDULE, listUpcomingIntervals } from "./period.js";
import { summarizeValidators } from "./validators.js";

function createFigure(key, title, { value, note, tone = "ink" }) {
  const attributes = { id: `${key}-figure`, "data-key": key, class: `card figure ${tone}` };
  return html("div", attributes, html("h2", {}, title), html("strong", {}, value), createNote(note));
}

function createPriceFigure(market, { intervals }, view) {
  const [interval] = listUpcomingIntervals(intervals, view);
  const isCurrent = view.isLive && Date.parse(interval?.start) <= view.timeMs;
  const figure = interval
    ? {
        value: formatPrice(interval.markets[market].price_per_kwh, view.currency),
        note: formatInterval(interval.start),
      }
    : { value: "–", note: "No schedule covers this time" };
  return createFigure(market, `${formatName(market)} price${isCurrent ? " now" : ""}`, figure);
}

function summarizeSchedule(schedule, view) {
  if (!schedule) return { value: "None", note: NO_SCHEDULE, tone: "warning" };
  if (Date.parse(schedule.end) <= view.timeMs) {
    return {
      value: "Run out",
      note: `Solve ${schedule.solve} ended ${formatDayTime(schedule.end)}`,
      tone: "bad",
    };
  }
  return {
    value: `Solve ${schedule.solve}, ${formatTime(schedule.time)}`,
    note: `It runs until ${formatDayTime(schedule.end)}`,
  };
}

export function renderFigures(plan, health, activeCaseCount, isHalted, view) {
  const markets = MARKETS.filter((market) => isMarketUsed(market, plan.intervals));
  return [
    ...markets.map((market) => createPriceFigure(market, plan, view)),
    createFigure("schedule", "Schedule in force", summarizeSchedule(plan.schedule, view)),
    createFigure("validators", "Validators", summarizeValidators(health, isHalted)),
    createFigure("cases", "Open cases", {
      value: formatNumber(activeCaseCount),
      note: activeCaseCount ? "See Cases below for the next step" : "Nobody needs to act",
      tone: activeCaseCount ? "warning" : "ink",
    }),
  ];
}
