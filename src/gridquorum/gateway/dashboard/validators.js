// The card of the validators, and their summary.

import {
  createGlossary,
  createHeading,
  createNextStep,
  createNote,
  createScrollRegion,
  createTable,
  html,
} from "./dom.js";
import { formatNumber, formatSentence } from "./format.js";
import { CONDITIONS, findTerm } from "./terms.js";

// In a recording, the scenario's events stand in for the validators' reports.
export function applyRecording(health) {
  const validators = health.validators.map((validator) => ({
    ...validator,
    condition: validator.has_simulated_fault ? "simulated_fault" : "recorded",
  }));
  return { ...health, validators };
}

const getTone = (validator) => findTerm(CONDITIONS, validator.condition).tone ?? "warning";
const countCondition = (validators, condition) =>
  validators.filter((validator) => validator.condition === condition).length;

// Returns a `value`, a `note` and a `tone`. A validator's own report cannot prove that it votes.
export function summarizeValidators({ validators, quorum, tolerable_failure_count: spareCount }, isHalted) {
  const size = validators.length;
  const describeShare = (count, singular, plural) => `${count} of ${size} ${count === 1 ? singular : plural}`;
  const [downCount, refusalCount, faultCount] = ["unreachable", "refuses_key", "simulated_fault"].map((name) =>
    countCondition(validators, name),
  );
  const note = `A block needs the votes of ${quorum} of ${size}`;
  if (faultCount) {
    const tone = size - faultCount < quorum ? "bad" : "warning";
    return { value: describeShare(faultCount, "has a fault", "have a fault"), note, tone };
  }
  if (spareCount === null && !isHalted) return { value: `${size - quorum} of ${size} may fail`, note, tone: "ink" };
  if (size - refusalCount < quorum) return { value: "Key refused", note, tone: "bad" };
  const absentCount = downCount + refusalCount;
  if (absentCount === size) return { value: "None answers", note, tone: "bad" };
  if (size - absentCount < quorum)
    return { value: describeShare(absentCount, "is down", "are down"), note, tone: "bad" };
  if (isHalted || spareCount < 0) return { value: "Too few vote", note, tone: "bad" };
  return {
    value: spareCount ? `${spareCount} more may fail` : "None to spare",
    note: `${describeShare(countCondition(validators, "healthy"), "is healthy", "are healthy")}; ${quorum} needed`,
    tone: spareCount ? "good" : "warning",
  };
}

function createSeat(validator, index) {
  const { condition } = validator;
  const title = `${validator.name}: ${findTerm(CONDITIONS, condition).name}${validator.is_leader ? ", leader" : ""}`;
  const classes = `seat ${getTone(validator)} ${condition} ${validator.is_leader ? "leader" : ""}`;
  return html("span", { class: classes, title, role: "img", "aria-label": title }, String(index));
}

// Every validator that is left reports a lost quorum, which the page's notice explains once.
const listProblems = ({ name, problems }) =>
  problems
    .filter(({ code }) => code !== "no_quorum")
    .map(({ cause, remedy }) =>
      html("article", {}, html("h3", {}, `${name}: ${cause}`), createNextStep(formatSentence(remedy))),
    );

export function renderValidators(health, isHalted) {
  const { validators } = health;
  const { value, note } = summarizeValidators(health, isHalted);
  const leader = !isHalted && validators.find((validator) => validator.is_leader);
  const getRank = (validator) => ["bad", "warning", "neutral", "good"].indexOf(getTone(validator));
  const rows = validators
    .toSorted((first, second) => getRank(first) - getRank(second))
    .map((validator) => [
      validator.name,
      validator.reported_height === null ? "–" : formatNumber(validator.reported_height),
      [findTerm(CONDITIONS, validator.condition).name, getTone(validator)],
    ]);
  const terms = [...new Set(validators.map(({ condition }) => condition))].map((condition) =>
    findTerm(CONDITIONS, condition),
  );
  return [
    createHeading("Validators", leader && createNote(`Leader: ${leader.name}`)),
    createNote(`${value}. ${note}.`),
    html("div", "seats", validators.map(createSeat)),
    createScrollRegion(
      "Validators",
      validators.flatMap(listProblems),
      createTable(["Validator", "Blocks", "Condition"], rows),
    ),
    createGlossary(
      "What the conditions mean",
      terms.map(({ name, text }) => [name, text]),
    ),
  ];
}
