// Numbers and times, in the browser's locale and time zone.

export const MARKETS = ["electricity", "heat"];
export const MINUTE_MS = 60_000;
export const INTERVAL_MS = 15 * MINUTE_MS;
export const HOUR_MS = 60 * MINUTE_MS;

const createDateFormatter = (options) => {
  const format = new Intl.DateTimeFormat([], { hourCycle: "h23", ...options });
  return (time) => format.format(new Date(time));
};
export const formatTime = createDateFormatter({ hour: "2-digit", minute: "2-digit" });
export const formatDay = createDateFormatter({ weekday: "short", day: "numeric", month: "short" });
export const formatClock = createDateFormatter({ dateStyle: "medium", timeStyle: "long" });
export const formatDayTime = (time) => `${formatDay(time)} ${formatTime(time)}`;
const formatZonedTime = createDateFormatter({ hour: "2-digit", minute: "2-digit", timeZoneName: "short" });

// Within an hour of a change of the clocks, a time without its zone is ambiguous, or an interval's length is.
export function formatInterval(start) {
  const [startMs, endMs] = [+new Date(start), +new Date(start) + INTERVAL_MS];
  const [before, after] = [startMs - HOUR_MS, startMs + HOUR_MS].map((time) => new Date(time).getTimezoneOffset());
  const format = before === after ? formatTime : formatZonedTime;
  return `${formatDay(start)} ${format(startMs)}–${format(endMs)}`;
}

export function formatNumber(value, digitCount = 0) {
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return Number(value).toLocaleString([], { ...options, signDisplay: "negative" });
}

export function formatPower(powerKw, suffix = "") {
  const isLarge = Math.abs(powerKw) >= 1000;
  const number = (isLarge ? powerKw / 1000 : powerKw) || 0;
  const options = { maximumFractionDigits: isLarge ? 2 : 1, signDisplay: "negative" };
  return `${number.toLocaleString([], options)} ${isLarge ? "M" : "k"}W${suffix}`;
}

// `currency` is empty if the district has not named one.
export const formatMoney = (amount, currency) => `${formatNumber(amount, 2)} ${currency}`.trim();
// The ledger counts fractions of a cent, so a debt is rounded with "ceil" and a deposit with "floor".
export function formatTransfer(amount, currency, digitCount, roundingMode) {
  const options = { maximumFractionDigits: digitCount, roundingMode, useGrouping: false };
  return formatMoney(new Intl.NumberFormat("en", options).format(amount), currency);
}
export const formatPriceUnit = (currency) => (currency ? `${currency}/kWh` : "per kWh");
export const formatPriceNumber = (price) => formatNumber(price, Math.abs(price) < 100 ? 3 : 1);
// A price that rounds to 0 is shown without a sign.
export const isShownNegative = (price) => price <= -0.0005;
export const formatPrice = (price, currency) => `${formatPriceNumber(price)} ${formatPriceUnit(currency)}`;
export const formatEnergy = (energyKwh) => formatPower(energyKwh, "h");
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatName = (name) => name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");
export const formatList = (items) => new Intl.ListFormat("en").format(items);

// The gateway's messages are clauses, with times in UTC.
export function formatSentence(clause) {
  const text = clause.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, (time) => formatDayTime(time));
  return `${text[0].toUpperCase()}${text.slice(1)}.`;
}
