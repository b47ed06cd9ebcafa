// Whether the page's data is live, and the notices that explain why not.
//
// A state has a `label` and a `tone` for the badge; `isFrozen`, if the cards show the past as if it were the
// present; and optionally a `notice` with a `title`, `paragraphs` and a `nextStep`.

import { createNextStep, createParagraph, html } from "./dom.js";
import { describeStreak } from "./failures.js";
import { formatDayTime, formatSentence, formatTime } from "./format.js";
import { summarizeValidators } from "./validators.js";

// The state or the streak of failures explains these.
const EXPLAINED_CODES = ["halted", "no_quorum", "solve_failed"];
const HISTORY_NOTICE = {
  title: "The gateway is still reading earlier blocks, so cases and solves may be missing",
};

const describeFrozenData = (district) =>
  district?.time && `The figures below are from ${formatDayTime(district.time)}, and are not being updated.`;

const describeSchedule = (plan) =>
  plan?.schedule &&
  `Sites follow the schedule of solve ${plan.schedule.solve}, which ends on ${formatDayTime(plan.schedule.end)}.`;

function createFrozenState(label, title, paragraphs, nextStep, tone = "bad") {
  return { label, tone, isFrozen: true, notice: { title, paragraphs, nextStep } };
}

export function getErrorState(error, district) {
  const frozenText = describeFrozenData(district);
  if (error.status) {
    const paragraphs = [formatSentence(error.message), frozenText];
    return createFrozenState("Gateway error", `The gateway answered with status ${error.status}`, paragraphs);
  }
  const nextStep = "Check the network, and that `gridquorum serve` runs. This page reconnects by itself.";
  return createFrozenState("Gateway unreachable", "The gateway does not answer", [frozenText], nextStep);
}

export function getState({ district, validators: health, plan }) {
  if (!district.is_live) return { label: "Recorded run", tone: "neutral" };
  const findProblem = (code) => district.problems.find((problem) => problem.code === code);
  const problem = findProblem("halted") ?? findProblem("no_quorum");
  if (problem) {
    const conditions = new Set(health.validators.map(({ condition }) => condition));
    // Without a quorum in its reach, the gateway itself may be the one that is cut off.
    const isHalted = problem.code === "halted" || (conditions.has("isolated") && !conditions.has("healthy"));
    const { value, note } = summarizeValidators(health, isHalted);
    const paragraphs = [
      `Validators: ${value.toLowerCase()}. ${note}.`,
      describeFrozenData(district),
      describeSchedule(plan),
    ];
    const nextStep = formatSentence(problem.remedy);
    if (!isHalted || !district.time) {
      const label = district.time ? `No quorum, last block ${formatTime(district.time)}` : "No quorum";
      return createFrozenState(label, "Too few validators answer the gateway", paragraphs, nextStep);
    }
    const title = `The district has been halted since ${formatDayTime(district.time)}`;
    return {
      ...createFrozenState(`Halted since ${formatTime(district.time)}`, title, paragraphs, nextStep),
      isHalted,
    };
  }
  if (!district.height) return { label: "Waiting for the first block", tone: "warning", isFrozen: true };
  if (!plan || !district.ledger_time) return { label: "Connecting", tone: "neutral", isFrozen: true };
  if (district.is_lagging) {
    const paragraphs = [
      "The validators have newer blocks than the gateway could read.",
      describeFrozenData(district),
    ];
    const nextStep = "If this lasts, read the gateway's log.";
    return createFrozenState("Behind", "The gateway is catching up", paragraphs, nextStep, "warning");
  }
  return { label: "Live", tone: "good", isLive: true };
}

function createNotice(key, { title, paragraphs = [], nextStep }, tone) {
  return html(
    "article",
    { class: `notice ${tone}`, role: "alert", "data-key": key },
    html("h2", {}, title),
    paragraphs.filter(Boolean).map((text) => createParagraph(text)),
    nextStep && createNextStep(nextStep),
  );
}

export function renderNotices(state, problems, latestStreak, lacksHistory) {
  const remedy = problems.find(({ code }) => code === "solve_failed")?.remedy;
  const nextStep = remedy && formatSentence(remedy);
  return [
    state.notice && createNotice("state", state.notice, state.tone),
    latestStreak?.recovery_solve === null &&
      createNotice("failure", { ...describeStreak(latestStreak), nextStep }, "bad"),
    lacksHistory && createNotice("history", HISTORY_NOTICE, "neutral"),
    ...problems
      .filter(({ code }) => !EXPLAINED_CODES.includes(code))
      .map(({ code, cause, remedy }) =>
        createNotice(code, { title: formatSentence(cause), nextStep: formatSentence(remedy) }, "warning"),
      ),
  ];
}
