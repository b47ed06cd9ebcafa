// The card of the cases: what each party did, what follows from it, and who must do what next.

import {
  createBadge,
  createHeading,
  createNextStep,
  createNote,
  createParagraph,
  createPlaceholder,
  createScrollRegion,
  html,
} from "./dom.js";
import { formatCount, formatDayTime, formatNumber } from "./format.js";
import { RULES } from "./rules.js";
import { findTerm } from "./terms.js";

function describeViolations({ flag, counts_by_rule: countsByRule }) {
  return Object.entries(countsByRule).map(([rule, count]) => {
    const { name, describe } = findTerm(RULES, rule);
    const text = describe?.(flag.numbers) ?? `${name}.`;
    return count > 1 ? `${text.slice(0, -1)} (${formatCount(count, "time")}). ` : `${text} `;
  });
}

function describeFlagStep(flag, quorum) {
  if (flag.validator) return "Its owner checks that the key runs in one process only, or replaces the key.";
  if (flag.case === null) return "The site's owner checks its agent. The rejected bids need no ruling.";
  if (flag.clears_by === "complete_readings") return "The owner reconnects the meter, which closes the case.";
  if (flag.clears_by === "payment") return "The owner pays, which closes the case, or the district removes the site.";
  return (
    `Money for this case is held until ${quorum} validator owners sign the same ` +
    `\`gridquorum ruling --case ${flag.case}\`. The owner may object first with ` +
    `\`gridquorum dispute --case ${flag.case}\`.`
  );
}

function describeServiceStep(serial, isOpen) {
  return (
    `${isOpen ? "A ruling does not restore the meter" : "The case is ruled, but the meter is still suspended"}. ` +
    "Bills are estimated until the site's and the feeder's owners sign a service record with " +
    `\`gridquorum member exchange-meter\` for meter ${serial}.`
  );
}

function createCase(item, quorum) {
  const { flag, first_time: firstTime, suspended_meter: serial } = item;
  const party = flag.site_id ?? flag.validator ?? (flag.feeder ? `Feeder ${flag.feeder}` : "The district");
  const isOpen = flag.case ? flag.closed_height === null : item.is_active;
  const title =
    Object.keys(item.counts_by_rule).length > 1 ? "Rejected bids" : findTerm(RULES, flag.rule).name;
  const [first, last] = flag.evidence_heights.map((height) => formatNumber(height));
  const facts = [
    flag.case && `Case ${flag.case}`,
    firstTime === flag.time
      ? formatDayTime(firstTime)
      : `${formatDayTime(firstTime)} to ${formatDayTime(flag.time)}`,
    first === last ? `evidence in block ${first}` : `evidence in blocks ${first} to ${last}`,
  ];
  const steps = [
    isOpen && describeFlagStep(flag, quorum),
    serial && describeServiceStep(serial, isOpen),
  ].filter(Boolean);
  const status = isOpen ? "Open" : serial ? "Needs service" : "Closed";
  return html(
    "article",
    { "data-key": flag.case ?? `${flag.site_id} ${flag.validator}` },
    html(
      "div",
      "heading",
      html("h3", {}, `${party}: ${title}`),
      createBadge(status, item.is_active ? "warning" : "neutral"),
    ),
    createNote(facts.filter(Boolean).join(" · ")),
    createParagraph(describeViolations(item)),
    steps.length > 0 && createNextStep(steps.join(" ")),
  );
}

export function renderCases({ cases, case_count: caseCount }, quorum) {
  const title = "Cases";
  const articles = cases.map((item) => createCase(item, quorum));
  return [
    createHeading(
      title,
      caseCount > cases.length && createNote(`${cases.length} of ${formatNumber(caseCount)}`),
    ),
    cases.length
      ? createScrollRegion(title, articles)
      : createPlaceholder("No site, meter or validator has been flagged recently."),
  ];
}
