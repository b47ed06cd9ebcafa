// The cards with a time axis: the markets, demand response, and the member's own site.

import { createLinearAxis, createTimeAxis } from "./axes.js";
import { createChart } from "./chart.js";
import {
  createBadge,
  createHeading,
  createLegend,
  createNote,
  createPlaceholder,
  createTable,
  html,
} from "./dom.js";
import {
  HOUR_MS,
  INTERVAL_MS,
  MARKETS,
  formatCount,
  formatEnergy,
  formatName,
  formatNumber,
  formatPower,
} from "./format.js";

const NEAR_RANGE_MS = 3 * HOUR_MS;
const NO_SCHEDULE = "No schedule has been published yet.";
const ACCOUNT_PARTS = ["drift", "repaid", "scheduled", "carried", "written_off"];

// Selects the intervals of a range, and has what the charts over them share.
class Period {
  constructor(intervals, nowMs, range) {
    const all = intervals.map((interval) => ({ ...interval, startMs: Date.parse(interval.start) }));
    this.intervals = all.filter(
      ({ startMs }) => range === "day" || Math.abs(startMs - nowMs) <= NEAR_RANGE_MS,
    );
    const starts = this.intervals.map(({ startMs }) => startMs);
    this.axis = createTimeAxis(Math.min(nowMs, ...starts), Math.max(nowMs, ...starts) + INTERVAL_MS);
    this.nowRule = { x: nowMs, label: "now", tone: "neutral" };
  }

  listPoints(getValue) {
    return this.intervals
      .map((interval) => [interval.startMs, getValue(interval)])
      .filter(([, y]) => y != null);
  }

  createChart(series, { format = formatPower, hasZero, stepCount, minStep, ...options }) {
    const values = series.flatMap(({ points }) => points.map(([, y]) => y));
    const y = createLinearAxis(hasZero ? [0, ...values] : values, format, { stepCount, minStep });
    return createChart({ x: this.axis, y, series, rules: [this.nowRule], ...options });
  }
}

export function renderMarket(market, intervals, openPrices, nowMs, range) {
  const title = formatName(market);
  const period = new Period(intervals, nowMs, range);
  if (!period.intervals.length) return [createHeading(title), createPlaceholder(NO_SCHEDULE)];
  // Heat has no grid connection, so without any draw its price is only the solve's starting value.
  if (market === "heat" && !intervals.some(({ markets: { heat } }) => heat.scheduled_kw || heat.metered_kw)) {
    return [createHeading(title), createPlaceholder("No site draws heat.")];
  }
  const listPoints = (name) => period.listPoints((interval) => interval.markets[market][name]);
  const draw = [
    { label: "Planned draw", tone: market, kind: "area", points: listPoints("scheduled_kw") },
    { label: "Metered", tone: "ink", kind: "dots", points: listPoints("metered_kw") },
  ];
  const prices = [
    { label: "Price per kWh", tone: "accent", kind: "steps", points: listPoints("price_per_kwh") },
  ];
  if (openPrices) {
    const getPrice = ({ startMs }) =>
      openPrices.prices_per_kwh[market][(startMs - Date.parse(openPrices.start)) / INTERVAL_MS];
    prices.unshift({
      label: "Open solve",
      tone: "neutral dashed",
      kind: "steps",
      points: period.listPoints(getPrice),
    });
  }
  return [
    createHeading(title, createLegend([...draw, ...prices])),
    period.createChart(draw, {
      title: `Planned and metered ${market}`,
      height: 160,
      hasZero: range === "day",
      stepCount: 5,
      hidesX: true,
    }),
    period.createChart(prices, {
      title: `Price of ${market}`,
      height: 92,
      stepCount: 2,
      minStep: 0.001,
      format: (price) => formatNumber(price, 3),
      rules: [{ ...period.nowRule, label: "" }],
    }),
  ];
}

export function renderResponse({ intervals, balancing_account: account }, nowMs) {
  const title = "Demand response";
  const period = new Period(intervals, nowMs, "near");
  if (!period.intervals.length || !account) return [createHeading(title), createPlaceholder(NO_SCHEDULE)];
  const series = MARKETS.map((market, index) => ({
    label: `${formatName(market)} cut`,
    tone: market,
    kind: index ? "steps" : "bars",
    // A negative shift of the balance target is a cut in draw.
    points: period.listPoints((interval) => -interval.markets[market].shift_kw || null),
  }));
  const rows = ACCOUNT_PARTS.map((part) => [
    formatName(part),
    ...MARKETS.map((market) => formatEnergy(account[market][`${part}_kwh`])),
  ]);
  return [
    createHeading(title, createLegend(series)),
    createNote("Cuts in draw repay drift: metered minus scheduled energy."),
    period.createChart(series, {
      title: "Cut in draw that repays drift",
      height: 150,
      hasZero: true,
      minStep: 10,
    }),
    createTable(["Balancing account", ...MARKETS.map(formatName)], rows),
  ];
}

export function renderSite(site, nowMs, range) {
  const title = `Your site: ${site.site_id}`;
  const period = new Period(site.intervals, nowMs, range);
  if (!period.intervals.length) return [createHeading(title), createPlaceholder(NO_SCHEDULE)];
  const planned = MARKETS.map((market) => ({
    label: formatName(market),
    tone: market,
    kind: "area",
    points: period.listPoints((interval) => interval.scheduled_kw[market]),
  }));
  const metered = MARKETS.map((market) => ({
    label: `Metered ${market}`,
    tone: "ink",
    kind: "dots",
    points: period.listPoints((interval) => interval.metered_kw?.[market]),
  }));
  const series = [...planned, ...metered].filter(({ points }) => points.some(([, y]) => y));
  const legend = createLegend([...planned, { ...metered[0], label: "Metered" }]);
  return [
    createHeading(title, site.is_held ? createBadge("Held at its last schedule", "warning") : legend),
    html(
      "div",
      "columns",
      period.createChart(series, { title: "The site's schedule", height: 220, hasZero: true, stepCount: 5 }),
      createBill(site),
    ),
  ];
}

function createBill(site) {
  const bills = site.intervals.flatMap(({ bill }) => bill ?? []);
  if (!bills.length) return createPlaceholder("No interval has been billed yet.");
  const rows = Object.entries(site.totals).map(([kind, amount]) => [
    formatName(kind),
    formatNumber(amount, 2),
  ]);
  rows.push([Number(site.total) < 0 ? "To receive" : "To pay", formatNumber(Math.abs(site.total), 2)]);
  const { held, deposit } = bills.at(-1);
  const estimatedCount = bills.filter((bill) => bill.is_estimated).length;
  return html(
    "div",
    {},
    createTable([`Bill for ${formatCount(bills.length, "interval")}`, "Amount"], rows, "totals"),
    createNote(`Refundable deposit ${formatNumber(deposit, 2)}`),
    Number(held) !== 0 && createNote(`Held for open cases ${formatNumber(held, 2)}`),
    estimatedCount > 0 && createNote(`${formatCount(estimatedCount, "interval")} estimated.`),
  );
}
