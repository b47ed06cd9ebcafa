// Whether the page's data is live, and the notices that explain why not.
//
// A state has a `label` and a `tone` for the badge; `isFrozen`, if the cards show the past as if it were the
// present; and optionally a `notice` with a `title`, `paragraphs` and a `nextStep`.

import { createNextStep, createParagraph, html } from "./dom.js";
import { describeStreak, formatSites } from "./failures.js";
import { formatCount, formatDayTime, formatSentence, formatTime } from "./format.js";
import { summarizeValidators } from "./validators.js";

// The state or the streak of failures explains these.
const EXPLAINED_CODES = ["halted", "key_refused", "no_quorum", "simulation_stopped", "solve_failed"];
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

function getRecordedState({ recording, height }) {
  if (!recording?.halt || height < recording.last_height) return { label: "Recorded run", tone: "neutral" };
  const notice = { title: "The run ended in a halt", paragraphs: [formatSentence(recording.halt)] };
  return { label: "Recorded run, halted", tone: "bad", isHalted: true, notice };
}

export function getState({ district, validators: health, plan }) {
  if (!district.is_live) return getRecordedState(district);
  const findProblem = (code) => district.problems.find((problem) => problem.code === code);
  const stop = findProblem("simulation_stopped");
  if (stop) {
    const [title, nextStep] = ["The simulation was stopped before its end", formatSentence(stop.remedy)];
    return createFrozenState("Simulation stopped", title, [describeFrozenData(district)], nextStep, "warning");
  }
  const refusal = findProblem("key_refused");
  if (refusal) {
    const title = "The validators refuse the gateway's key";
    return createFrozenState("Key refused", title, [describeFrozenData(district)], formatSentence(refusal.remedy));
  }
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
    // An idle ledger's last block can be minutes older than the halt.
    const since = district.stalled_since;
    const label = since ? `Halted since ${formatTime(since)}` : `Halted, last block ${formatTime(district.time)}`;
    const title = since ? `The district has been halted since ${formatDayTime(since)}` : "The district is halted";
    return { ...createFrozenState(label, title, paragraphs, nextStep), isHalted };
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

function describeHeldSites({ solve, held_site_count: count, held_site_ids: siteIds }) {
  const names = siteIds.length ? formatSites(siteIds, count) : "them";
  return {
    title: `${formatCount(count, "site")} ${count === 1 ? "is" : "are"} held`,
    paragraphs: [`Solve ${solve} accepted no bid of ${names}. A held site keeps its earlier plan.`],
    nextStep: "The owner of each checks its agent and its cases.",
  };
}

function describeCutSites({ solve, cut_site_count: count, cut_site_ids: siteIds }) {
  return {
    title: `${formatCount(count, "site")} ${count === 1 ? "is" : "are"} cut`,
    paragraphs: [
      `Solve ${solve} limited the draw or supply of ${formatSites(siteIds, count)} by the meter's history. A cut site may exceed its row.`,
    ],
    nextStep: "The owner of each tells the district whether it needs more.",
  };
}

function describeProvisionalPlan({ solve }) {
  return {
    title: "The plan is provisional",
    paragraphs: [
      `Solve ${solve} ran out of time, or lacked a site that could change its prices. Its plan balances and binds, but its prices are not proved.`,
    ],
    nextStep: "If this lasts, check the agents and links of the largest suppliers.",
  };
}

export function renderNotices(state, problems, latestStreak, schedule, lacksHistory) {
  const remedy = problems.find(({ code }) => code === "solve_failed")?.remedy;
  const nextStep = remedy && formatSentence(remedy);
  return [
    state.notice && createNotice("state", state.notice, state.tone),
    latestStreak?.recovery_solve === null &&
      createNotice("failure", { ...describeStreak(latestStreak), nextStep }, "bad"),
    schedule?.is_certified === false && createNotice("provisional", describeProvisionalPlan(schedule), "warning"),
    schedule?.held_site_count > 0 && createNotice("held", describeHeldSites(schedule), "warning"),
    schedule?.cut_site_count > 0 && createNotice("cut", describeCutSites(schedule), "warning"),
    lacksHistory && createNotice("history", HISTORY_NOTICE, "neutral"),
    ...problems
      .filter(({ code }) => !EXPLAINED_CODES.includes(code))
      .map(({ code, cause, remedy }) =>
        createNotice(code, { title: formatSentence(cause), nextStep: formatSentence(remedy) }, "warning"),
      ),
  ];
}
