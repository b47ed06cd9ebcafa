// The card of the site's money: what it owes, and each interval's bill.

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
const ROUTINE_KINDS = ["trade", "deviation", "deviation_adder", "feeder_loss", "balancing", "deposit"];

const formatKwh = (energyKwh) => formatNumber(energyKwh, 1);

function createAccountTable({ account, deposit }, currency) {
  const invoices = account.invoices.map(({ start, end, due, amount }) => [
    `Invoice for ${formatDayTime(start)} to ${formatDayTime(end)}, due ${formatDayTime(due)}`,
    amount,
  ]);
  const rows = [
    [ACCOUNT_TERMS.uninvoiced.name, account.uninvoiced, "halfExpand"],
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

function explainBill({ bill, price_per_kwh: prices }, markets) {
  const kinds = new Set(bill.lines.map(({ kind }) => kind).filter((kind) => !ROUTINE_KINDS.includes(kind)));
  const terms = [...kinds].map((kind) => findTerm(LINE_KINDS, kind));
  const shownPrices = [...markets.map((market) => prices[market]), ...bill.lines.map((line) => line.price_per_kwh)];
  return [
    ...terms.map(({ name, text }) => createNote(`${name}: ${text}`)),
    shownPrices.some(isShownNegative) && createNote(`${NEGATIVE_PRICE}.`),
  ];
}

function describeEnergy(interval, market, currency) {
  const energyKwh = interval.metered_kw[market] * HOURS_PER_INTERVAL;
  const [price, shadowPrice] = [interval.price_per_kwh[market], interval.bill.shadow_price_per_kwh?.[market]];
  const cap = (shadowPrice ?? price) === price ? "" : `, capped from ${formatPriceNumber(shadowPrice)}`;
  const energy = `${formatKwh(Math.abs(energyKwh))} kWh ${energyKwh < 0 ? "supplied" : "drawn"}`;
  return `${formatName(market)}: ${energy}, last price ${formatPrice(price, currency)}${cap}`;
}

function createIntervalBill(interval, markets, currency) {
  const { start, bill } = interval;
  const rows = bill.lines.map(({ kind, market, energy_kwh: energyKwh, price_per_kwh: price, amount }) => [
    `${findTerm(LINE_KINDS, kind).name}${market ? `, ${market}` : ""}`,
    energyKwh === null ? "–" : formatKwh(energyKwh),
    price === null ? "–" : formatPriceNumber(price),
    formatNumber(amount, 2),
  ]);
  const summary = html(
    "summary",
    {},
    html("b", {}, formatInterval(start)),
    bill.is_estimated && createBadge(ACCOUNT_TERMS.estimated.name, "warning"),
    html("b", "amount", formatMoney(bill.total, currency)),
    markets.map((market) => html("span", "note", describeEnergy(interval, market, currency))),
  );
  const table = createTable(["Line", "kWh", formatPriceUnit(currency), currency || "Amount"], rows);
  return html("details", { class: "interval", "data-key": start }, summary, table, explainBill(interval, markets));
}

export function renderBill(site, currency) {
  const title = "Your bill";
  const intervals = site.intervals.filter(({ bill }) => bill).reverse();
  if (!intervals.length) return [createHeading(title), createPlaceholder("No interval has been billed yet.")];
  const [latest, markets] = [intervals[0].bill, listSiteMarkets(site)];
  const kinds = new Set(intervals.flatMap(({ bill }) => bill.lines.map(({ kind }) => kind)));
  const terms = [...[...kinds].map((kind) => findTerm(LINE_KINDS, kind)), ...Object.values(ACCOUNT_TERMS)];
  return [
    createHeading(title, createNote("You pay positive amounts, and receive negative ones")),
    latest.account && createAccountTable(latest, currency),
    latest.account && Number(latest.held) !== 0 && createHeldNote(latest, currency),
    createScrollRegion(
      "Bills by interval",
      intervals.map((item) => createIntervalBill(item, markets, currency)),
    ),
    createGlossary(
      "What the terms mean",
      terms.map(({ name, text }) => [name, text]),
    ),
  ];
}
