// The card of the latest solves.

import { createLinearAxis, createLogAxis } from "./axes.js";
import { createChart } from "./chart.js";
import {
  createBadge,
  createGlossary,
  createHeading,
  createNote,
  createPlaceholder,
  createTable,
} from "./dom.js";
import { describeImbalance } from "./failures.js";
import { formatList, formatName, formatNumber, formatPower, formatTime } from "./format.js";
import { REVISIONS, TRIGGERS, findTerm, findTrigger } from "./terms.js";

export const SHOWN_SOLVE_COUNT = 5;
// The floor of the logarithmic axis, which cannot show an imbalance of zero.
const MIN_SHOWN_IMBALANCE_KW = 0.1;
const TONE_BY_OUTCOME = { open: "accent", published: "good", retried: "warning", failed: "bad" };

const PLAN_TERMS = [
  ["Certified", "The signed bids prove that the published plan and its prices are accurate."],
  ["Provisional", "The published plan balances and binds, but its prices are not proved."],
  ["Retried", "The solve failed, and the ledger started another in its place at once."],
];

const getRoundCount = (solve) => solve.rounds.at(-1) ?? 0;

function createConvergenceChart(solves, toleranceKw) {
  const shown = solves.find(({ rounds }) => rounds.length);
  if (!shown) return null;
  const series = solves.map((solve) => ({
    label: solve === shown && "Imbalance",
    tone: solve === shown ? "accent" : "neutral faint",
    kind: "line",
    format: (powerKw) => `${powerKw > MIN_SHOWN_IMBALANCE_KW ? "" : "≤ "}${formatPower(powerKw)}`,
    points: solve.rounds.map((round, index) => [
      round,
      Math.max(solve.imbalances_kw[index], MIN_SHOWN_IMBALANCE_KW),
    ]),
  }));
  const imbalancesKw = series.flatMap(({ points }) => points.map(([, y]) => y));
  const shownToleranceKw = Math.max(toleranceKw, MIN_SHOWN_IMBALANCE_KW);
  const roundCounts = [0, 5, ...solves.map(getRoundCount)];
  const panel = {
    height: 100,
    y: createLogAxis([shownToleranceKw, ...imbalancesKw], formatPower),
    series: series.reverse(),
    rules: [{ y: shownToleranceKw, label: `tolerance ${formatPower(toleranceKw)}`, tone: "good" }],
  };
  return createChart({
    title: "The largest imbalance after each round",
    createXAxis: (stepCount) => createLinearAxis(roundCounts, formatNumber, { stepCount, minStep: 1 }),
    positions: shown.rounds,
    defaultPosition: getRoundCount(shown),
    formatPosition: (round) => `Solve ${shown.solve}, round ${round}`,
    panels: [panel],
  });
}

function describeOutcome({ outcome, is_certified: isCertified }) {
  if (isCertified === null) return [formatName(outcome), TONE_BY_OUTCOME[outcome]];
  return isCertified ? ["Certified", "good"] : ["Provisional", "warning"];
}

function createRevisionNote({ solve, revisions, shortage }) {
  const names = revisions.map((revision) => findTerm(REVISIONS, revision).name.toLowerCase());
  return createNote(`Solve ${solve} revised its terms: ${formatList(names)}.`, shortage && ` ${describeImbalance(shortage)}`);
}

export function renderSolves(solves, toleranceKw) {
  const title = "Solves";
  if (!solves.length) return [createHeading(title), createPlaceholder("No solve has started yet.")];
  const [latest] = solves;
  const status = latest.outcome === "open" ? `round ${getRoundCount(latest) + 1}` : latest.outcome;
  const rows = solves.map((solve) => [
    `${solve.solve} · ${findTrigger(solve).name}`,
    solve.start ? formatTime(solve.start) : "–",
    String(getRoundCount(solve)),
    solve.duration_seconds === null ? "–" : `${formatNumber(solve.duration_seconds, 1)} s`,
    describeOutcome(solve),
  ]);
  const revisions = [...new Set(solves.flatMap((solve) => solve.revisions))].map((key) => findTerm(REVISIONS, key));
  return [
    createHeading(title, createBadge(`Solve ${latest.solve}: ${status}`, TONE_BY_OUTCOME[latest.outcome])),
    createNote("Sites bid in rounds until supply meets demand. Grey lines are earlier solves."),
    createConvergenceChart(solves, toleranceKw),
    createTable(["Solve", "Start", "Rounds", "Time", "Outcome"], rows),
    ...solves.filter(({ revisions }) => revisions.length).map(createRevisionNote),
    createGlossary("Why a solve starts, and how it ends", [
      ...[...Object.values(TRIGGERS), ...revisions].map(({ name, text }) => [name, text]),
      ...PLAN_TERMS,
    ]),
  ];
}
