// The card of the member's own site: its schedule, its meter and its next hour.

import { createBadge, createHeading, createNote, createPlaceholder, createTable } from "./dom.js";
import {
  MARKETS,
  formatDay,
  formatList,
  formatName,
  formatPower,
  formatPriceNumber,
  formatPriceUnit,
  formatTime,
  isShownNegative,
} from "./format.js";
import { NO_SCHEDULE, Period, createPanel, listUpcomingIntervals } from "./period.js";
import { NEGATIVE_PRICE } from "./terms.js";

// The interval in progress and the hour after it.
const UPCOMING_INTERVAL_COUNT = 5;

export function listSiteMarkets({ intervals }) {
  const isUsed = (market) => intervals.some((item) => item.scheduled_kw[market] || item.metered_kw?.[market]);
  return MARKETS.some(isUsed) ? MARKETS.filter(isUsed) : MARKETS.slice(0, 1);
}

// Returns why a price is not the district's shadow price, and what a negative one means.
function describeFullFeeders(ownFeeder, fullFeeders) {
  const ancestors = (fullFeeders ?? []).filter((name) => name !== ownFeeder);
  if (!ancestors.length) return "Your feeder is full";
  const names = `${ancestors.length > 1 ? "feeders" : "feeder"} ${ancestors.join(" and ")}`;
  if (ancestors.length < fullFeeders.length) return `Your feeder and ${names} above it are full`;
  return `Above your feeder, ${names} ${ancestors.length > 1 ? "are" : "is"} full`;
}

export const explainPrice = (price, shadowPrice, districtPrice, ownFeeder, fullFeeders) =>
  [
    price !== districtPrice &&
      `${describeFullFeeders(ownFeeder, fullFeeders)}; the district's price is ${formatPriceNumber(districtPrice)}`,
    price !== shadowPrice && `Capped from ${formatPriceNumber(shadowPrice)}`,
    isShownNegative(price) && NEGATIVE_PRICE,
  ].filter(Boolean);

export const hasFeederPrice = (intervals, market) =>
  intervals.some((item) => item.price_per_kwh[market] !== item.district_price_per_kwh[market]);

function listSeries(period, market) {
  const listMeterPoints = (isEstimated) =>
    period.listPoints(({ bill, metered_kw: kw }) => (bill?.is_estimated === isEstimated ? kw[market] : null));
  const planned = period.listPoints((interval) => interval.scheduled_kw[market]);
  return [
    { label: formatName(market), tone: market, kind: "area", points: planned },
    { label: "Metered", tone: market, kind: "dots", points: listMeterPoints(false) },
    { label: "Estimated", tone: market, kind: "rings", points: listMeterPoints(true) },
  ].filter(({ kind, points }) => kind !== "rings" || points.length);
}

function describeMissingSchedule(schedule, view) {
  if (!schedule) return NO_SCHEDULE;
  return Date.parse(schedule.end) <= view.timeMs
    ? "The schedule has run out."
    : "The schedule in force has no plan for this site.";
}

function createUpcomingTable(site, schedule, markets, view) {
  const intervals = listUpcomingIntervals(site.intervals, view).slice(0, UPCOMING_INTERVAL_COUNT);
  if (!intervals.length) return createPlaceholder(describeMissingSchedule(schedule, view));
  const getPrefix = (market) => (market === "electricity" && view.sharedLimit ? "Congestion, " : "");
  const columnNames = markets.flatMap((market) => [formatName(market), getPrefix(market) + formatPriceUnit(view.currency)]);
  const rows = intervals.map(({ start, scheduled_kw: scheduledKw, price_per_kwh: prices }) => [
    formatTime(start),
    ...markets.flatMap((market) => [formatPower(scheduledKw[market]), formatPriceNumber(prices[market])]),
  ]);
  return createTable([formatDay(intervals[0].start), ...columnNames], rows, "upcoming");
}

function createFeederNote(intervals, markets) {
  const names = new Set(intervals.flatMap((item) => markets.flatMap((market) => item.congested_feeders?.[market] ?? [])));
  return createNote(
    "While your feeder, or one above it, is full, you pay its price instead of the district's.",
    names.size > 0 && ` In this plan, that applies to ${formatList([...names])}.`,
  );
}

export function renderSite(site, schedule, view) {
  const title = `Your site: ${site.site_id}`;
  if (!site.intervals.length) return [createHeading(title), createPlaceholder(describeMissingSchedule(schedule, view))];
  const [period, markets] = [new Period(site.intervals, view), listSiteMarkets(site)];
  const series = markets.flatMap((market) => listSeries(period, market));
  return [
    createHeading(title, site.is_held && createBadge("Held", "warning")),
    createNote(
      "Your planned power. It is negative when you supply the district.",
      site.is_held &&
        " The last solve accepted no bid of this site, so it keeps its earlier plan. Check its agent and its cases.",
      site.is_cut && " The last solve limited its power by its meter's history. More power there costs no fee.",
    ),
    period.createChart("The site's schedule", [
      createPanel(series, { height: 130, hasZero: true, stepCount: 5 }),
    ]),
    createUpcomingTable(site, schedule, markets, view),
    markets.some((market) => hasFeederPrice(listUpcomingIntervals(site.intervals, view), market)) &&
      createFeederNote(listUpcomingIntervals(site.intervals, view), markets),
    listUpcomingIntervals(site.intervals, view)
      .slice(0, UPCOMING_INTERVAL_COUNT)
      .some((item) => markets.some((market) => isShownNegative(item.price_per_kwh[market]))) &&
      createNote(`${NEGATIVE_PRICE}.`),
  ];
}
