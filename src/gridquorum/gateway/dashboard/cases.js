// The card of the cases: what each party did, what follows from it, and who must do what next.

import {
  createBadge,
  createCommand,
  createDisclosure,
  createHeading,
  createNextStep,
  createNote,
  createParagraph,
  createPlaceholder,
  createScrollRegion,
  createTable,
  html,
} from "./dom.js";
import { formatCount, formatDayTime, formatList, formatNumber } from "./format.js";
import { RULES } from "./rules.js";
import { findTerm } from "./terms.js";

function describeViolations({ flag, counts_by_rule: countsByRule }) {
  return Object.entries(countsByRule).map(([rule, count]) => {
    const { name, describe } = findTerm(RULES, rule);
    const text = describe?.(flag.numbers) ?? `${name}.`;
    return count > 1 ? `${text.slice(0, -1)} (${formatCount(count, "time")}). ` : `${text} `;
  });
}

// Returns texts and elements, like `describeServiceStep`.
function describeFlagStep({ flag, commands, suspended_meter: suspendedMeter }, quorum) {
  if (flag.validator) return ["Its owner checks that the key runs in one process only, or replaces the key. "];
  if (flag.case === null) return ["The site's owner checks its agent. The rejected bids need no ruling. "];
  if (flag.clears_by === "complete_readings") {
    return suspendedMeter ? [] : ["The owner reconnects the meter, which closes the case. "];
  }
  if (flag.clears_by === "payment") return ["The owner pays, which closes the case, or the district removes the site. "];
  return [
    `This case blocks payouts until ${quorum} validator owners sign the same ruling, such as `,
    createCommand(commands.dismiss),
    " or ",
    createCommand(commands.find_liable),
    ". The owner may object first with ",
    createCommand(commands.dispute),
    ". ",
  ];
}

function describeServiceStep({ commands, service_owners: owners }, isOpen, quorum) {
  const names = formatList(owners.map((party) => `the ${party}'s owner`));
  const signers = `${owners.length ? `${names}, or else ` : ""}${quorum} validator owners`;
  return [
    `${isOpen ? "A ruling does not restore the meter" : "The case is ruled, but the meter is still suspended"}. ` +
      `Bills are estimated until ${signers} sign the same service record: `,
    createCommand(commands.exchange_meter),
    ". CARD is the new or repaired meter's card, and TIME that of the service, in ISO 8601 with an offset.",
  ];
}

// Bids are private, so the page has their positions in the ledger, and the site reads them with its own key.
function createEvidence({ violations, counts_by_rule: countsByRule, commands }) {
  const totalCount = Object.values(countsByRule).reduce((sum, count) => sum + count);
  const rows = violations.map(({ rule, raised_height: height, rejected_entries: entries }) => [
    findTerm(RULES, rule).name,
    String(height),
    [...new Set(entries.filter(({ reason }) => reason === rule).map((item) => item.entry_index))].join(", ") || "–",
  ]);
  return createDisclosure(
    totalCount > rows.length ? `Evidence of the last ${rows.length}` : "Evidence",
    createTable(["Violation", "Block", "Entry"], rows, "evidence"),
    commands.read_entries &&
      createNote("The site's owner sees each block's bids with ", createCommand(commands.read_entries), "."),
  );
}

function createCase(item, quorum) {
  const { flag, first_time: firstTime, suspended_meter: serial } = item;
  const party = flag.site_id ?? flag.validator ?? (flag.feeder ? `Feeder ${flag.feeder}` : "The district");
  const isOpen = flag.case ? flag.closed_height === null : item.is_active;
  const title =
    Object.keys(item.counts_by_rule).length > 1 ? "Rejected bids" : findTerm(RULES, flag.rule).name;
  const heights = [(item.violations[0] ?? flag).evidence_heights[0], flag.evidence_heights[1]];
  const [first, last] = heights.map((height) => formatNumber(height));
  const facts = [
    flag.case && `Case ${flag.case}`,
    firstTime === flag.time
      ? formatDayTime(firstTime)
      : `${formatDayTime(firstTime)} to ${formatDayTime(flag.time)}`,
    first === last ? `evidence in block ${first}` : `evidence in blocks ${first} to ${last}`,
  ];
  const steps = [
    ...(isOpen ? describeFlagStep(item, quorum) : []),
    ...(serial ? describeServiceStep(item, isOpen, quorum) : []),
  ];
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
    item.violations.length > 0 && createEvidence(item),
    steps.length > 0 && createNextStep(...steps),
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
      : createPlaceholder(
          caseCount
            ? "The gateway has not read the flags of the open cases yet. If they are in moved heights, a validator must restore those."
            : "No site, meter or validator has been flagged recently.",
        ),
  ];
}
