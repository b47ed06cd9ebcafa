// The cards of the two markets, and of demand response.

import { createGlossary, createHeading, createNote, createPlaceholder, createTable } from "./dom.js";
import {
  INTERVAL_MS,
  MARKETS,
  formatDayTime,
  formatEnergy,
  formatName,
  formatPrice,
  formatPriceNumber,
} from "./format.js";
import { NO_SCHEDULE, Period, createPanel } from "./period.js";
import { hasFeederPrice } from "./site.js";

const ACCOUNT_PARTS = {
  drift:
    "The energy that sites drew beyond their schedules, since the founding. It is negative if they drew less.",
  repaid: "The part that they have made up for, by drawing less in later intervals.",
  scheduled: "The part that the schedule in force makes up for next.",
  carried: "The part that waits for a later schedule. It is negative while cuts anticipate drift.",
  written_off: "The part that is too large to make up for, or that a flagged site caused.",
};

// Heat has no grid connection, so without any draw its price is only the solve's starting value.
export const isMarketUsed = (market, intervals) =>
  market !== "heat" || intervals.some(({ markets: { heat } }) => heat.scheduled_kw || heat.metered_kw);

export const isLimitShared = (market, view) => market === "electricity" && Boolean(view.sharedLimit);

export function renderMarket(market, intervals, siteIntervals, openPrices, view) {
  const title = formatName(market);
  if (!intervals.length) return [createHeading(title), createPlaceholder(NO_SCHEDULE)];
  const period = new Period(intervals, view);
  const listPoints = (name) => period.listPoints((interval) => interval.markets[market][name]);
  const getOpenPrice = ({ startMs }) =>
    openPrices?.prices_per_kwh[market][(startMs - Date.parse(openPrices.start)) / INTERVAL_MS];
  const draw = [
    { label: "Planned", tone: market, kind: "area", points: listPoints("scheduled_kw") },
    { label: "Metered or estimated", tone: "ink", kind: "dots", points: listPoints("metered_kw") },
  ];
  if (isLimitShared(market, view)) {
    const points = period.listPoints(() => view.sharedLimit.max_import_kw);
    draw.push({ label: "Shared limit", tone: "neutral dashed", kind: "steps", points });
  }
  const format = (price) => formatPrice(price, view.currency);
  const prices = [
    { tone: "neutral dashed", kind: "steps", points: period.listPoints(getOpenPrice) },
    { label: "Price", tone: "accent", kind: "steps", points: listPoints("price_per_kwh"), format },
  ];
  if (hasFeederPrice(siteIntervals, market)) {
    const pricesByStart = new Map(siteIntervals.map((item) => [item.start, item.price_per_kwh[market]]));
    const points = period.listPoints(({ start }) => pricesByStart.get(start));
    prices.push({ label: "Your price", tone: "warning", kind: "steps", points, format });
  }
  const total = isLimitShared(market, view) ? "All members' draw less their supply" : "All sites' draw";
  return [
    createHeading(
      title,
      createNote(openPrices ? "Dashed: the open solve's prices, before any cap" : `${total}, and the price`),
    ),
    period.createChart(`Draw and price of ${market}`, [
      createPanel(draw, { height: 130, hasZero: view.range === "day", stepCount: 5 }),
      createPanel(prices, { height: 56, stepCount: 2, minStep: 0.001, format: formatPriceNumber }),
    ]),
  ];
}

export function renderResponse({ intervals, balancing_account: account, balancing_account_time: time }, view) {
  const title = "Demand response";
  if (!intervals.length || !account) return [createHeading(title), createPlaceholder(NO_SCHEDULE)];
  const period = new Period(intervals, { ...view, range: "near" });
  const markets = MARKETS.filter((market) => isMarketUsed(market, intervals));
  const series = markets.map((market, index) => ({
    label: `${formatName(market)} cut`,
    tone: market,
    kind: index ? "steps" : "bars",
    // A negative shift of the balance target is a cut in draw.
    points: period.listPoints((interval) => -interval.markets[market].shift_kw),
  }));
  const rows = Object.keys(ACCOUNT_PARTS).map((part) => [
    formatName(part),
    ...markets.map((market) => formatEnergy(account[market][`${part}_kwh`])),
  ]);
  const terms = Object.entries(ACCOUNT_PARTS).map(([part, text]) => [formatName(part), text]);
  const gridText = `The grid connection's meter confirms ${formatEnergy(account.electricity.grid_repaid_kwh)}.`;
  const note = view.sharedLimit
    ? "Members buy from their own suppliers, so drift of electricity is written off. Corrections keep the limit."
    : "When sites draw more than planned, the next two hours cut their draw by as much.";
  return [
    createHeading(title),
    createNote(note),
    period.createChart("Cuts in draw", [createPanel(series, { height: 100, hasZero: true, minStep: 10 })]),
    createTable([time ? `Energy until ${formatDayTime(time)}` : "Energy", ...markets.map(formatName)], rows),
    createGlossary("What the rows mean", view.sharedLimit ? terms : [...terms, ["Repaid electricity", gridText]]),
  ];
}
