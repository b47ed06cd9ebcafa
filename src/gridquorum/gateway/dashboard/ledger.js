// The cards about the ledger: the summary, the solve, the validators and the flags.

import { createLinearAxis, createLogAxis } from "./axes.js";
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
  MARKETS,
  formatCount,
  formatEnergy,
  formatName,
  formatNumber,
  formatPower,
  formatTime,
} from "./format.js";

export const SHOWN_SOLVE_COUNT = 5;
// The floor of the logarithmic axis, which cannot show an imbalance of zero.
const MIN_SHOWN_IMBALANCE_KW = 0.1;
const MAX_SHOWN_FLAG_COUNT = 100;
const TONE_BY_OUTCOME = { open: "accent", published: "good", retried: "warning", failed: "bad" };
const TONE_BY_CONDITION = { healthy: "good", unreachable: "bad", unknown: "neutral" };

const formatDuration = ({ duration_seconds: seconds }) =>
  seconds === null ? "–" : `${formatNumber(seconds, 2)} s`;
const getRoundCount = (solve) => solve.rounds.at(-1) ?? 0;
const getConditionTone = ({ condition }) => TONE_BY_CONDITION[condition] ?? "warning";
const getToleranceTone = (count) => (count > 0 ? "good" : count === 0 ? "warning" : "bad");
const countHealthy = (validators) => validators.filter(({ condition }) => condition === "healthy").length;
const countActive = (flags) => flags.filter((flag) => flag.closed_height === null).length;

function createFigure(title, value, note, tone = "ink") {
  return html(
    "div",
    `card figure ${tone}`,
    html("h2", {}, title),
    html("strong", {}, value),
    createNote(note),
  );
}

function createToleranceFigure({ tolerable_failure_count: count, quorum, validators }) {
  const title = "Fault tolerance";
  if (count === null) {
    const size = validators.length;
    return createFigure(title, `${size - quorum} of ${size} may fail`, `By design; quorum is ${quorum}`);
  }
  const note = `${countHealthy(validators)} of ${validators.length} healthy; quorum is ${quorum}`;
  const value = count < 0 ? "No quorum" : count === 0 ? "None to spare" : `${count} more may fail`;
  return createFigure(title, value, note, getToleranceTone(count));
}

export function renderFigures(solves, account, health, flags, toleranceKw) {
  const ended = solves.find(({ outcome }) => outcome !== "open");
  const published = solves.find(({ outcome }) => outcome === "published");
  const drift = account?.electricity;
  const caseCount = countActive(flags.filter((flag) => flag.case));
  return [
    createToleranceFigure(health),
    ended
      ? createFigure(
          "Last solve",
          ended.failure ? "Failed" : formatDuration(ended),
          `${formatCount(getRoundCount(ended), "round")}, ${formatCount(ended.submission_count, "bid")}`,
          ended.failure ? "bad" : "ink",
        )
      : createFigure("Last solve", "–", "None has ended yet"),
    createFigure(
      "Largest imbalance",
      published ? formatPower(published.imbalances_kw.at(-1)) : "–",
      `In the schedule; tolerance ${formatPower(toleranceKw)}`,
    ),
    createFigure(
      "Electricity drift repaid",
      formatEnergy(drift?.repaid_kwh ?? 0),
      `The grid's meter shows ${formatEnergy(drift?.grid_repaid_kwh ?? 0)}`,
    ),
    createFigure(
      "Active flags",
      String(countActive(flags)),
      formatCount(caseCount, "open case"),
      countActive(flags) ? "warning" : "ink",
    ),
  ];
}

export function renderSolve(solves, toleranceKw) {
  const title = "Convergence";
  if (!solves.length) return [createHeading(title), createPlaceholder("No solve has started yet.")];
  const [latest] = solves;
  const series = solves.map((solve) => ({
    label: solve === latest && "Largest imbalance",
    tone: solve === latest ? "accent" : "neutral faint",
    kind: "line",
    points: solve.rounds.map((round, index) => [
      round,
      Math.max(solve.imbalances_kw[index], MIN_SHOWN_IMBALANCE_KW),
    ]),
  }));
  const imbalancesKw = series.flatMap(({ points }) => points.map(([, y]) => y));
  const shownToleranceKw = Math.max(toleranceKw, MIN_SHOWN_IMBALANCE_KW);
  const status = latest.outcome === "open" ? `round ${getRoundCount(latest) + 1}` : latest.outcome;
  const rows = solves.map((solve) => [
    `${solve.solve} · ${solve.trigger}`,
    solve.start ? formatTime(solve.start) : "–",
    String(getRoundCount(solve)),
    formatDuration(solve),
    [formatName(solve.outcome), TONE_BY_OUTCOME[solve.outcome]],
  ]);
  const { failure } = latest;
  return [
    createHeading(title, createBadge(`Solve ${latest.solve}: ${status}`, TONE_BY_OUTCOME[latest.outcome])),
    createNote("Largest imbalance by round; earlier solves in grey."),
    createChart({
      title: "The largest imbalance after each round",
      height: 150,
      x: createLinearAxis([0, 5, ...solves.map(getRoundCount)], formatNumber, { stepCount: 8, minStep: 1 }),
      y: createLogAxis([shownToleranceKw, ...imbalancesKw], formatPower),
      formatX: (round) => `Round ${round}`,
      series: series.reverse(),
      rules: [{ y: shownToleranceKw, label: "tolerance", tone: "good" }],
    }),
    failure &&
      html(
        "p",
        "note bad",
        `${formatName(failure.cause)}: ${failure.market} is off by ${formatPower(failure.imbalance_kw)} at ` +
          `${formatTime(failure.start)}. The last schedule stays in force.`,
      ),
    createTable(["Solve", "Start", "Rounds", "Time", "Outcome"], rows),
  ];
}

function createSeat(validator, index) {
  const title = `${validator.name}: ${formatName(validator.condition)}${validator.is_leader ? ", leader" : ""}`;
  const classes = `seat ${getConditionTone(validator)} ${validator.condition} ${validator.is_leader ? "leader" : ""}`;
  return html("span", { class: classes, title, role: "img", "aria-label": title }, String(index));
}

export function renderValidators({ validators, quorum, tolerable_failure_count: spareCount }, isLive) {
  const title = "Validators";
  if (!isLive) {
    const note = `The run has ended. Each result has ${quorum} signatures.`;
    const rows = validators.map(({ name }) => [name, "Stopped"]);
    return [
      createHeading(title),
      createNote(note),
      html("div", "seats", validators.map(createSeat)),
      html("div", "scrolling", createTable(["Validator", "Condition"], rows)),
    ];
  }
  const healthyCount = countHealthy(validators);
  const leader = validators.find((validator) => validator.is_leader);
  const problems = validators.filter(({ condition }) => condition !== "healthy" && condition !== "unknown");
  const rows = [...problems, ...validators.filter((validator) => !problems.includes(validator))].map(
    (validator) => [
      validator.name,
      ...[validator.reported_height, validator.connected_peer_count].map((value) =>
        value === null ? "–" : formatNumber(value),
      ),
      [formatName(validator.condition), getConditionTone(validator)],
    ],
  );
  const getShareClass = (index) =>
    index >= healthyCount ? "bad" : index < quorum ? "neutral needed" : "good";
  const shares = [
    { label: `${quorum} needed`, tone: "neutral" },
    { label: `${Math.max(spareCount, 0)} to spare`, tone: "good" },
    { label: `${problems.length} faulty`, tone: "bad" },
  ];
  return [
    createHeading(title, leader && createNote(`Leader: ${leader.name}`)),
    html("div", "seats", validators.map(createSeat)),
    spareCount !== null &&
      html(
        "div",
        "quorum",
        validators.map((_, index) => html("span", getShareClass(index))),
      ),
    spareCount !== null && createLegend(shares),
    html("div", "scrolling", createTable(["Validator", "Height", "Peers", "Condition"], rows)),
  ];
}

function createFinding(flag) {
  const isActive = flag.closed_height === null;
  const party = flag.site_id ?? flag.validator ?? (flag.feeder ? `Feeder ${flag.feeder}` : "The district");
  const [first, last] = flag.evidence_heights.map((height) => formatNumber(height));
  const status = isActive
    ? `clears by ${flag.clears_by.replaceAll("_", " ")}`
    : `cleared at height ${formatNumber(flag.closed_height)}`;
  const evidence = [
    first === last ? `height ${first}` : `heights ${first} to ${last}`,
    ...Object.entries(flag.numbers).map(([name, value]) =>
      name === "market" ? MARKETS[value] : `${name} = ${formatNumber(value)}`,
    ),
    ...flag.rejected_entries.map((entry) => `entry ${entry.entry_index} rejected: ${entry.reason}`),
  ];
  const badge = isActive
    ? createBadge(flag.case ? `Case ${flag.case}` : "Active", "warning")
    : createBadge("Cleared", "neutral");
  return html(
    "article",
    "finding",
    html("div", "heading", html("strong", {}, formatName(flag.rule)), badge),
    createNote(`${party} · ${formatTime(flag.time)} · ${status}`),
    html(
      "div",
      "evidence",
      evidence.map((text) => html("span", {}, text)),
    ),
  );
}

export function renderFlags({ flags, first_height: firstHeight }) {
  const cutOff = flags.length > MAX_SHOWN_FLAG_COUNT ? `${MAX_SHOWN_FLAG_COUNT} of ${flags.length} ` : "";
  return [
    createHeading(
      "Flags",
      firstHeight > 0 && createNote(`${cutOff}since height ${formatNumber(firstHeight)}`),
    ),
    flags.length
      ? html("div", "scrolling findings", flags.slice(0, MAX_SHOWN_FLAG_COUNT).map(createFinding))
      : createPlaceholder("No site, meter or validator has been flagged."),
  ];
}
