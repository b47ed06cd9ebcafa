// Numbers and times, in the browser's locale and time zone.

export const MARKETS = ["electricity", "heat"];
export const INTERVAL_MS = 900_000;
export const HOUR_MS = 3_600_000;

const TIME_FORMAT = new Intl.DateTimeFormat([], { hour: "2-digit", minute: "2-digit", hourCycle: "h23" });
const CLOCK_FORMAT = new Intl.DateTimeFormat([], {
  dateStyle: "medium",
  timeStyle: "long",
  hourCycle: "h23",
});

export function formatNumber(value, digitCount = 0) {
  const options = {
    minimumFractionDigits: digitCount,
    maximumFractionDigits: digitCount,
    signDisplay: "negative",
  };
  return Number(value).toLocaleString([], options);
}

export function formatPower(powerKw, suffix = "") {
  const isLarge = Math.abs(powerKw) >= 1000;
  const number = (isLarge ? powerKw / 1000 : powerKw) || 0;
  const options = { maximumFractionDigits: isLarge ? 2 : 1, signDisplay: "negative" };
  return `${number.toLocaleString([], options)} ${isLarge ? "M" : "k"}W${suffix}`;
}

export const formatEnergy = (energyKwh) => formatPower(energyKwh, "h");
export const formatTime = (time) => TIME_FORMAT.format(new Date(time));
export const formatClock = (time) => CLOCK_FORMAT.format(new Date(time));
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatName = (name) => name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");
