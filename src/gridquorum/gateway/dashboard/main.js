// Polls the gateway, and redraws each card whose data has changed.

import { releaseCharts } from "./chart.js";
import { renderMarket, renderResponse, renderSite } from "./energy.js";
import { MARKETS, formatClock, formatCount, formatNumber } from "./format.js";
import { SHOWN_SOLVE_COUNT, renderFigures, renderFlags, renderSolve, renderValidators } from "./ledger.js";

const POLL_INTERVAL_MS = 250;
// Between these, only the district and its solves are polled.
const FULL_POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
// Meters report every minute, so a working ledger never pauses for this long.
const STALL_TIMEOUT_MS = 150_000;
const MINUTE_MS = 60_000;

const find = (selector) => document.querySelector(selector);
const answers = {};
const renderedInputs = new Map();
let range = "day";
let lastFullPollMs = -Infinity;
let lastProgress = { height: -1, timeMs: 0 };

class HttpError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function fetchAnswer(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const answer = await response.json();
  if (!response.ok) throw new HttpError(response.status, answer.error);
  // Without its height, an answer that has not changed causes no redraw.
  if (path !== "district") delete answer.height;
  return [path.split("?")[0], answer];
}

function updateCard(id, renderCard, ...inputs) {
  const key = JSON.stringify(inputs);
  if (renderedInputs.get(id) === key) return;
  renderedInputs.set(id, key);
  const card = find(`#${id}`);
  const scrollTop = card.querySelector(".scrolling")?.scrollTop ?? 0;
  releaseCharts(card);
  card.replaceChildren(...renderCard(...inputs).filter(Boolean));
  card.querySelector(".scrolling")?.scrollTo(0, scrollTop);
}

function showConnection(text, tone, isStale) {
  Object.assign(find("#connection"), { textContent: text, className: `badge ${tone}` });
  find("main").classList.toggle("stale", isStale);
}

function renderPage() {
  const { district, solves, plan, validators, flags, site } = answers;
  const nowMs = Math.floor(Date.parse(district.time) / MINUTE_MS) * MINUTE_MS;
  const toleranceKw = district.balance_tolerance_kw;
  document.title = `${district.name} · gridquorum`;
  find("#name").textContent = district.name;
  find("#subtitle").textContent =
    `${formatCount(district.site_count, "site")} · ${formatCount(validators.validators.length, "validator")}` +
    ` · ${district.fingerprint}`;
  find("#clock").textContent =
    `${formatClock(district.time)} · verified at height ${formatNumber(district.height)}`;
  find("main").hidden = false;
  find("#site").hidden = !site;
  updateCard(
    "figures",
    renderFigures,
    solves.solves,
    plan.balancing_account,
    validators,
    flags.flags,
    toleranceKw,
  );
  for (const market of MARKETS) {
    updateCard(market, renderMarket, market, plan.intervals, solves.open_prices, nowMs, range);
  }
  updateCard("solve", renderSolve, solves.solves, toleranceKw);
  updateCard("response", renderResponse, plan, nowMs);
  updateCard("validators", renderValidators, validators, district.is_live);
  updateCard("flags", renderFlags, flags);
  if (site) updateCard("site", renderSite, site, nowMs, range);
}

async function refresh() {
  const [, district] = await fetchAnswer("district");
  find("#sign-in").hidden = true;
  if (!district.height) return showConnection("Waiting for the first block", "warning", true);
  const nowMs = performance.now();
  const isFull = nowMs - lastFullPollMs >= FULL_POLL_INTERVAL_MS;
  const otherPaths = isFull
    ? ["plan", "validators", "flags", ...(district.site_id === null ? [] : ["site"])]
    : [];
  const entries = await Promise.all([`solves?count=${SHOWN_SOLVE_COUNT}`, ...otherPaths].map(fetchAnswer));
  if (isFull) [lastFullPollMs, answers.site] = [nowMs, null];
  Object.assign(answers, { district }, Object.fromEntries(entries));
  if (district.height !== lastProgress.height) lastProgress = { height: district.height, timeMs: nowMs };
  renderPage();
  if (!district.is_live) showConnection("Recorded run", "neutral", false);
  else if (answers.validators.tolerable_failure_count < 0) showConnection("No quorum", "bad", false);
  else if (nowMs - lastProgress.timeMs > STALL_TIMEOUT_MS) showConnection("No new blocks", "warning", false);
  else showConnection("Live", "good", false);
}

function showSignIn(error) {
  sessionStorage.removeItem("token");
  showConnection("Signed out", "neutral", true);
  find("main").hidden = true;
  find("#sign-in").hidden = false;
  find("#sign-in-error").textContent = error;
}

async function poll() {
  try {
    if (sessionStorage.token && !document.hidden) await refresh();
  } catch (error) {
    if (error.status === 401) showSignIn("The gateway refused this token.");
    else showConnection(error.status === 503 ? "Loading" : "Gateway unreachable", "bad", true);
    console.warn(error);
  }
  setTimeout(poll, POLL_INTERVAL_MS);
}

function takeTokenFromUrl() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  sessionStorage.token = token;
  history.replaceState(null, "", location.pathname);
}

find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = find("#token").value.trim();
};
find("#range").onclick = ({ target, currentTarget }) => {
  range = target.value ?? range;
  for (const button of currentTarget.children) button.setAttribute("aria-pressed", button.value === range);
  if (answers.district) renderPage();
};
find("#theme").onclick = () => {
  const isDark = localStorage.theme
    ? localStorage.theme === "dark"
    : matchMedia("(prefers-color-scheme: dark)").matches;
  document.documentElement.dataset.theme = localStorage.theme = isDark ? "light" : "dark";
};
if (localStorage.theme) document.documentElement.dataset.theme = localStorage.theme;
addEventListener("hashchange", takeTokenFromUrl);
takeTokenFromUrl();
if (!sessionStorage.token) showSignIn("");
poll();
