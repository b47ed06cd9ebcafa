// The card of failed solves: why each streak of them failed, and which schedule applied meanwhile.

import {
  createBadge,
  createHeading,
  createParagraph,
  createPlaceholder,
  createScrollRegion,
  html,
} from "./dom.js";
import { formatCount, formatDayTime, formatInterval, formatList, formatPower } from "./format.js";
import { FAILURE_CAUSES, findTerm, findTrigger } from "./terms.js";

export function describeImbalance({ market, imbalance_kw: imbalanceKw, start, feeder }) {
  const kind = imbalanceKw > 0 ? "shortage" : "surplus";
  const amount = `${formatPower(Math.abs(imbalanceKw))} of ${market}`;
  if (feeder) {
    const verb = imbalanceKw > 0 ? "drawn" : "supplied";
    return `Feeder ${feeder} would have ${verb} ${amount} beyond its limit on ${formatInterval(start)}.`;
  }
  return imbalanceKw ? `The largest imbalance was a ${kind} of ${amount} on ${formatInterval(start)}.` : "";
}

// `siteIds` are the first of `siteCount`.
export const formatSites = (siteIds, siteCount) =>
  formatList([...siteIds, ...(siteCount > siteIds.length ? [`${siteCount - siteIds.length} more`] : [])]);

function describeSites({ site_ids: siteIds, site_count: siteCount }) {
  return siteCount
    ? `The solve names ${formatSites(siteIds, siteCount)} as possible causes. That opens no case.`
    : "The solve names no site as a cause.";
}

function describeKeptSchedule({ kept_solve: solve, kept_time: time, recovery_solve, recovery_time }) {
  const name = `The schedule of solve ${solve}${time ? `, published ${formatDayTime(time)},` : ""}`;
  if (recovery_solve === null) {
    return solve === null
      ? "There is no schedule yet, so each site runs on its own."
      : `${name} stays in force.`;
  }
  const end = `until solve ${recovery_solve} succeeded on ${formatDayTime(recovery_time)}.`;
  return `${solve === null ? "There was no schedule" : `${name} stayed in force`} ${end}`;
}

const describeCorrections = ({ correction_count: count }) =>
  count > 0 && `Meanwhile only ${formatCount(count, "correction")} succeeded. A correction plans no further ahead.`;

const describeRetries = ({ retry_count: count, solve_count: solveCount }) =>
  count > 0 &&
  `This ${solveCount > 1 ? "count " : ""}leaves out ${formatCount(count, "failed solve")} that the ledger retried at once, which a simulation's terminal lists too.`;

function describeCause(item, isNamed) {
  const { solve, failure } = item;
  const name = isNamed ? `Solve ${solve} (${findTrigger(item).name.toLowerCase()}): ` : "";
  return `${name}${findTerm(FAILURE_CAUSES, failure.cause).text} ${describeImbalance(failure)} ${describeSites(failure)}`;
}

export function describeStreak(streak) {
  const solves = [streak.latest, ...streak.other_causes];
  const [{ solve }, firstTime] = [streak.latest, formatDayTime(streak.first_time)];
  return {
    title:
      streak.solve_count === 1
        ? `Solve ${solve} failed on ${firstTime}`
        : `${formatCount(streak.solve_count, "solve")}${streak.correction_count ? "" : " in a row"} failed, from ${firstTime}`,
    paragraphs: [
      describeRetries(streak),
      ...solves.map((item) => describeCause(item, solves.length > 1)),
      describeCorrections(streak),
      describeKeptSchedule(streak),
    ].filter(Boolean),
  };
}

function createStreak(streak) {
  const { title, paragraphs } = describeStreak(streak);
  const badge =
    streak.recovery_solve === null ? createBadge("Ongoing", "bad") : createBadge("Over", "neutral");
  return html(
    "article",
    { "data-key": streak.first_time },
    html("div", "heading", html("h3", {}, title), badge),
    paragraphs.map((text) => createParagraph(text)),
  );
}

export function renderFailures({ streaks }) {
  const title = "Failed solves";
  return [
    createHeading(title),
    streaks.length
      ? createScrollRegion(title, streaks.map(createStreak))
      : createPlaceholder("No recent solve has failed."),
  ];
}
