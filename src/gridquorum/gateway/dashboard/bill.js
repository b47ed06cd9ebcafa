// The card of the site's money: what it owes, its provisional bills by interval, and its final ones by day.

import {
  createBadge,
  createGlossary,
  createHeading,
  createNote,
  createPlaceholder,
  createScrollRegion,
  createTable,
  html,
} from "./dom.js";
import {
  formatCount,
  formatDayTime,
  formatInterval,
  formatMoney,
  formatName,
  formatNumber,
  formatPrice,
  formatPriceNumber,
  formatPriceUnit,
  formatTransfer,
  isShownNegative,
} from "./format.js";
import { listSiteMarkets } from "./site.js";
import { ACCOUNT_TERMS, LINE_KINDS, NEGATIVE_PRICE, findTerm } from "./terms.js";

const HOURS_PER_INTERVAL = 0.25;
// The glossary explains these, and any other line is also explained below its table.
const ROUTINE_KINDS = ["trade", "deviation", "deviation_adder", "feeder_loss", "balancing", "rent", "deposit"];
const POOL_KINDS = ["feeder_loss", "balancing", "rent"];

const formatKwh = (energyKwh) => formatNumber(energyKwh, 1);

function createAccountTable({ account, deposit }, currency) {
  const invoices = account.invoices.flatMap(({ start, end, due, amount, carried }) => [
    [`Invoice for ${formatDayTime(start)} to ${formatDayTime(end)}, due ${formatDayTime(due)}`, amount],
    Number(carried) !== 0 && ["Of that, carried over or already settled in a default", carried],
  ]);
  const rows = [
    [ACCOUNT_TERMS.uninvoiced.name, account.uninvoiced, "halfExpand"],
    Number(account.provisional) !== 0 && ["Of that, provisional", account.provisional, "halfExpand"],
    ...invoices,
    Number(account.arrears) !== 0 && [ACCOUNT_TERMS.arrears.name, account.arrears],
    Number(account.called) !== 0 && [
      `${ACCOUNT_TERMS.called.name}, due ${formatDayTime(account.call_due)}`,
      account.called,
    ],
    [ACCOUNT_TERMS.collateral.name, account.required_collateral],
    [ACCOUNT_TERMS.deposit.name, deposit, "floor"],
    [ACCOUNT_TERMS.due.name, account.due],
  ];
  const cells = rows
    .filter(Boolean)
    .map(([name, amount, rounding = "ceil"]) => [
      name,
      formatTransfer(amount, currency, account.transfer_digit_count, rounding),
    ]);
  return createTable(["Account", "Amount"], cells, "account");
}

// It is a part of the bills, so a row of the account would read as a further amount.
function createHeldNote({ account, held }, currency) {
  const amount = formatTransfer(held, currency, account.transfer_digit_count, "halfExpand");
  return createNote(`Your bills already include ${amount} that is held until a case closes. It is not a further amount.`);
}

function createBlockedNote({ account }, currency) {
  const amount = formatTransfer(account.blocked, currency, account.transfer_digit_count, "halfExpand");
  const cause = "An open case, or your last billing period if you have left,";
  return createNote(`${cause} keeps up to ${amount} of your money from being paid out. You do not owe it.`);
}

// The gateway has only the latest intervals, and a day is final hours after its end.
function createUnlistedNote(intervals, account, currency) {
  const listed = intervals.filter(({ bill }) => bill.status === "provisional");
  const amount = listed.reduce((rest, { bill }) => rest - bill.total, Number(account.provisional));
  const text = `Earlier provisional bills of ${formatMoney(amount, currency)} are not listed. The statement has them.`;
  return listed.length === intervals.length && Math.abs(amount) >= 0.005 && createNote(text);
}

function explainLines(lines, prices) {
  const kinds = new Set(lines.map(({ kind }) => kind).filter((kind) => !ROUTINE_KINDS.includes(kind)));
  const terms = [...kinds].map((kind) => findTerm(LINE_KINDS, kind));
  return [
    ...terms.map(({ name, text }) => createNote(`${name}: ${text}`)),
    prices.some(isShownNegative) && createNote(`${NEGATIVE_PRICE}.`),
  ];
}

const formatDelivery = (energyKwh) => `${formatKwh(Math.abs(energyKwh))} kWh ${energyKwh < 0 ? "supplied" : "drawn"}`;

function describeEnergy(interval, market, currency) {
  const energyKwh = interval.metered_kw[market] * HOURS_PER_INTERVAL;
  const [price, shadowPrice] = [interval.price_per_kwh[market], interval.bill.shadow_price_per_kwh?.[market]];
  const cap = (shadowPrice ?? price) === price ? "" : `, capped from ${formatPriceNumber(shadowPrice)}`;
  return `${formatName(market)}: ${formatDelivery(energyKwh)}, last price ${formatPrice(price, currency)}${cap}`;
}

function createLineTable(lines, currency) {
  if (!lines.length) return createNote("Nothing was charged or credited.");
  const rows = lines.map(({ kind, market, energy_kwh: energyKwh, price_per_kwh: price, amount }) => [
    `${findTerm(LINE_KINDS, kind).name}${market ? `, ${market}` : ""}`,
    energyKwh === null ? "–" : formatKwh(energyKwh),
    price === null ? "–" : formatPriceNumber(price),
    formatNumber(amount, 2),
  ]);
  return createTable(["Line", "kWh", formatPriceUnit(currency), currency || "Amount"], rows);
}

function createIntervalBill(interval, markets, currency) {
  const { start, bill } = interval;
  const summary = html(
    "summary",
    {},
    html("b", {}, formatInterval(start)),
    bill.is_estimated && createBadge(ACCOUNT_TERMS.estimated.name, "warning"),
    html("b", "amount", formatMoney(bill.total, currency)),
    markets.map((market) => html("span", "note", describeEnergy(interval, market, currency))),
  );
  const prices = [...markets.map((item) => interval.price_per_kwh[item]), ...bill.lines.map((item) => item.price_per_kwh)];
  const details = [createLineTable(bill.lines, currency), ...explainLines(bill.lines, prices)];
  return html("details", { class: "interval", "data-key": start }, summary, details);
}

function createDayBill(bill, markets, currency) {
  const estimatedCount = bill.estimated_interval_count;
  const summary = html(
    "summary",
    {},
    html("b", {}, `${formatDayTime(bill.start)} to ${formatDayTime(bill.end)}`),
    estimatedCount > 0 && createBadge(`${formatCount(estimatedCount, "interval")} estimated`, "warning"),
    html("b", "amount", formatMoney(bill.total, currency)),
    markets.map((market) => html("span", "note", `${formatName(market)}: ${formatDelivery(bill.metered_kwh[market])}`)),
  );
  // The energy of a pool's share is only the site's weight in that pool.
  const isShare = ({ kind }) => POOL_KINDS.includes(kind);
  const lines = bill.lines.map((line) => (isShare(line) ? { ...line, energy_kwh: null, price_per_kwh: null } : line));
  const details = [createLineTable(lines, currency), ...explainLines(lines, [])];
  return html("details", { class: "interval day", "data-key": `day ${bill.start}` }, summary, details);
}

// A day's final bill includes its intervals. Only those of earlier releases are final by themselves.
function listBills(intervals, days, markets, currency) {
  const firstDayMs = days.length ? Date.parse(days.at(-1).start) : Infinity;
  const listIntervals = (isListed) => intervals.filter(isListed).map((item) => createIntervalBill(item, markets, currency));
  const provisional = listIntervals(({ bill }) => bill.status === "provisional");
  const final = [
    ...days.map((day) => createDayBill(day, markets, currency)),
    ...listIntervals(({ start, bill }) => bill.status === "final" && Date.parse(start) < firstDayMs),
  ];
  const addHeading = (title, bills) => (bills.length ? [html("h3", { "data-key": title }, title), ...bills] : []);
  return [...addHeading("Provisional", provisional), ...addHeading("Final", final)];
}

export function renderBill(site, currency) {
  const title = "Your bill";
  const intervals = site.intervals.filter(({ bill }) => bill).reverse();
  if (!intervals.length) return [createHeading(title), createPlaceholder("No interval has been billed yet.")];
  const [latest, markets] = [{ ...intervals[0].bill, account: site.account }, listSiteMarkets(site)];
  const days = site.final_bills.toReversed();
  const lines = [...intervals.map(({ bill }) => bill), ...days].flatMap((bill) => bill.lines);
  const kinds = new Set(lines.map(({ kind }) => kind));
  const terms = [...[...kinds].map((kind) => findTerm(LINE_KINDS, kind)), ...Object.values(ACCOUNT_TERMS)];
  return [
    createHeading(title, createNote("You pay positive amounts, and receive negative ones")),
    latest.account && createAccountTable(latest, currency),
    latest.account && Number(latest.held) !== 0 && createHeldNote(latest, currency),
    latest.account && Number(latest.account.blocked) !== 0 && createBlockedNote(latest, currency),
    createScrollRegion("Bills by interval and by day", listBills(intervals, days, markets, currency)),
    latest.account && createUnlistedNote(intervals, latest.account, currency),
    createGlossary(
      "What the terms mean",
      terms.map(({ name, text }) => [name, text]),
    ),
  ];
}
