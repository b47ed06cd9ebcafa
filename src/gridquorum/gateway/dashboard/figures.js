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
import { isLimitShared, isMarketUsed } from "./markets.js";
import { NO_SCHEDULE, listUpcomingIntervals } from "./period.js";
import { explainPrice } from "./site.js";
import { summarizeValidators } from "./validators.js";

function createFigure(key, title, { value, note, tone = "ink" }) {
  const attributes = { id: `${key}-figure`, "data-key": key, class: `card figure ${tone}` };
  return html("div", attributes, html("h2", {}, title), html("strong", {}, value), createNote(note));
}

// A site's gateway shows what that site pays.
function createPriceFigure(market, plan, site, view) {
  const [interval] = listUpcomingIntervals(plan.intervals, view);
  const isCurrent = view.isLive && Date.parse(interval?.start) <= view.timeMs;
  const isShared = isLimitShared(market, view);
  const title = `${isShared ? "Congestion" : formatName(market)} price${isCurrent ? " now" : ""}`;
  if (!interval) return createFigure(market, title, { value: "–", note: "No schedule covers this time" });
  const own = site?.intervals.find(({ start }) => start === interval.start);
  const totals = interval.markets[market];
  const [price, shadowPrice] = ["price_per_kwh", "shadow_price_per_kwh"].map(
    (name) => own?.[name][market] ?? totals[name],
  );
  const districtPrice = own?.district_price_per_kwh[market] ?? price;
  const feeders = [site?.feeders[market][0], own?.congested_feeders?.[market]];
  const causes = explainPrice(price, shadowPrice, districtPrice, ...feeders);
  if (interval.provisional_solve) causes.push(`Provisional, from solve ${interval.provisional_solve}`);
  if (isShared) causes.push("Each member also pays its own supplier");
  const note = [formatInterval(interval.start), ...causes].join(". ");
  return createFigure(market, title, { value: formatPrice(price, view.currency), note });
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

export function renderFigures(plan, site, health, activeCaseCount, isHalted, view) {
  const markets = MARKETS.filter((market) => isMarketUsed(market, plan.intervals));
  return [
    ...markets.map((market) => createPriceFigure(market, plan, site, view)),
    createFigure("schedule", "Schedule in force", summarizeSchedule(plan.schedule, view)),
    createFigure("validators", "Validators", summarizeValidators(health, isHalted)),
    createFigure("cases", "Open cases", {
      value: formatNumber(activeCaseCount),
      note: activeCaseCount ? "See Cases below for the next step" : "No party is flagged",
      tone: activeCaseCount ? "warning" : "ink",
    }),
  ];
}
