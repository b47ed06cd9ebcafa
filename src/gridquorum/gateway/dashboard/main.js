// Polls the gateway, and redraws each card whose data has changed.

import { renderBill } from "./bill.js";
import { renderCases } from "./cases.js";
import { findElement } from "./dom.js";
import { renderFailures } from "./failures.js";
import { renderFigures } from "./figures.js";
import { MARKETS, MINUTE_MS, formatClock, formatCount, formatNumber } from "./format.js";
import { isMarketUsed, renderMarket, renderResponse } from "./markets.js";
import { patchChildren, setText } from "./patch.js";
import { advanceReplay, resetReplay, showReplay, startReplayControls } from "./replay.js";
import { fetchAnswer, hasToken, signOut, startSession } from "./session.js";
import { renderSite } from "./site.js";
import { SHOWN_SOLVE_COUNT, renderSolves } from "./solves.js";
import { getErrorState, getState, renderNotices } from "./status.js";
import { applyRecording, renderValidators } from "./validators.js";

const POLL_INTERVAL_MS = 250;
// Between these, a live page polls only the small answers.
const FULL_POLL_INTERVAL_MS = 1000;
const CONNECTING_STATE = { label: "Connecting", tone: "neutral", isFrozen: true };
const SIGNED_OUT_STATE = { label: "Signed out", tone: "neutral" };

const renderedInputs = new Map();
// By path, without their heights, so that an answer that has not changed causes no redraw.
let answers = {};
let state = CONNECTING_STATE;
let range = "day";
let lastFullPollMs = -Infinity;

function updateCard(id, renderCard, ...inputs) {
  const key = JSON.stringify(inputs);
  if (renderedInputs.get(id) === key) return;
  patchChildren(findElement(`#${id}`), renderCard(...inputs));
  renderedInputs.set(id, key);
}

function renderHeader({ district, validators: health }) {
  const counts = [
    formatCount(district.site_count, "site"),
    formatCount(health.validators.length, "validator"),
  ];
  const block = district.time && `Block ${formatNumber(district.height)} · ${formatClock(district.time)}`;
  document.title = `${district.name} · ${state.label} · gridquorum`;
  setText(findElement("#name"), district.name);
  setText(findElement("#subtitle"), [...counts, district.fingerprint].join(" · "));
  setText(findElement("#clock"), block ?? "");
}

function renderCards({ district, solves, failures, plan, validators, cases, site }) {
  const health = district.is_live ? validators : applyRecording(validators);
  const { isLive = false, isHalted = false } = state;
  // An idle ledger has no block for minutes, in which the present moves on.
  const timeMs = Math.max(Date.parse(district.time), isLive ? Date.parse(district.ledger_time) : 0);
  const { currency, shared_limit: sharedLimit } = district;
  const view = { timeMs: timeMs - (timeMs % MINUTE_MS), isLive, range, currency, sharedLimit };
  updateCard("figures", renderFigures, plan, site, health, cases.active_count, isHalted, view);
  for (const market of MARKETS) {
    findElement(`#${market}`).hidden = !isMarketUsed(market, plan.intervals);
    updateCard(market, renderMarket, market, plan.intervals, site?.intervals ?? [], solves.open_prices, view);
  }
  updateCard("solve", renderSolves, solves.solves, district.balance_tolerance_kw);
  updateCard("response", renderResponse, plan, view);
  updateCard("validators", renderValidators, health, isHalted);
  updateCard("cases", renderCases, cases, health.quorum);
  updateCard("failures", renderFailures, failures);
  findElement("#site").hidden = findElement("#bill").hidden = !site;
  if (!site) return;
  updateCard("site", renderSite, site, plan?.schedule, view);
  updateCard("bill", renderBill, site, district.currency);
}

function renderPage() {
  const { district, failures, plan } = answers;
  setText(findElement("#connection"), state.label);
  findElement("#connection").className = `badge ${state.tone}`;
  findElement("main").hidden = !plan;
  findElement("main").classList.toggle("stale", Boolean(state.isFrozen));
  findElement("main").classList.toggle("halted", Boolean(state.isHalted));
  const lacksHistory = Boolean(plan) && !district.has_history;
  const problems = district?.problems ?? [];
  updateCard("notices", renderNotices, state, problems, failures?.streaks[0], plan?.schedule, lacksHistory);
  showReplay(district);
  if (district) renderHeader(answers);
  else document.title = `${state.label} · gridquorum`;
  if (plan) renderCards(answers);
}

async function fetchEntry(path, parameters) {
  try {
    const { height, ...answer } = await fetchAnswer(path, parameters);
    return [path, answer];
  } catch (error) {
    // The gateway has not read a block yet, which `getState` explains.
    if (error.status === 503) return [path, null];
    throw error;
  }
}

async function refreshAnswers() {
  const parameters = advanceReplay();
  const district = await fetchAnswer("district", parameters);
  const requests = [
    fetchEntry("solves", { ...parameters, count: SHOWN_SOLVE_COUNT }),
    fetchEntry("validators", parameters),
  ];
  if (!state.isLive || performance.now() - lastFullPollMs >= FULL_POLL_INTERVAL_MS) {
    const paths = ["plan", "failures", "cases", ...(district.site_id === null ? [] : ["site"])];
    requests.push(...paths.map((path) => fetchEntry(path, parameters)));
    lastFullPollMs = performance.now();
  }
  const entries = await Promise.all(requests);
  answers = {
    ...answers,
    ...(district.site_id === null && { site: null }),
    district,
    ...Object.fromEntries(entries),
  };
  state = getState(answers);
}

async function poll() {
  try {
    // A hidden page does not poll, so it must not look live when it is shown again.
    if (document.hidden) state = { ...CONNECTING_STATE, label: "Paused" };
    else if (hasToken()) await refreshAnswers();
  } catch (error) {
    console.warn(error);
    // The gateway may come back with another ledger, which lacks the replayed height.
    resetReplay();
    if (error.status === 401) signOut(error.message);
    else state = getErrorState(error, answers.district);
  }
  if (!hasToken()) [answers, state] = [{}, SIGNED_OUT_STATE];
  setTimeout(poll, POLL_INTERVAL_MS);
  renderPage();
}

function setRange(value) {
  range = value;
  for (const button of findElement("#range").children) button.ariaPressed = button.value === range;
  renderPage();
}

function toggleTheme() {
  const systemTheme = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  localStorage.theme = (localStorage.theme ?? systemTheme) === "dark" ? "light" : "dark";
  document.documentElement.dataset.theme = localStorage.theme;
}

findElement("#range").onclick = ({ target }) => setRange(target.value ?? range);
findElement("#theme").onclick = toggleTheme;
if (localStorage.theme) document.documentElement.dataset.theme = localStorage.theme;
startReplayControls(() => setRange("near"));
startSession();
poll();
