// What each flag's rule means. `describe` gets the flag's `numbers`.

import { MARKETS, formatCount, formatEnergy } from "./format.js";

function describeGap({ market, residual_wh: gapWh }, meter, others) {
  const amount = `${formatEnergy(Math.abs(gapWh) / 1000)} ${gapWh < 0 ? "less" : "more"} ${MARKETS[market]}`;
  return `In one interval, ${meter} showed ${amount} than ${others} explain.`;
}

export const RULES = {
  meter_rollback: {
    name: "Meter reading jumped",
    describe: () => "A register fell or jumped for good, which a working meter cannot do.",
  },
  meter_equivocation: {
    name: "Conflicting meter readings",
    describe: () => "The meter's key signed two readings that contradict each other.",
  },
  meter_forgery: {
    name: "Forged meter reading",
    describe: () => "A reading was signed with the site's key instead of the meter's, and was rejected.",
  },
  meter_silent: {
    name: "Silent meter",
    describe: ({ incomplete_interval_count: count, is_suspended: isSuspended }) =>
      `The meter ${isSuspended ? "was suspended for" : "sent no reading at the end of"} ` +
      `${formatCount(count, "interval")} in a row, so bills are estimated.`,
  },
  feeder_gap: {
    name: "Unexplained energy on a feeder",
    describe: (numbers) =>
      `${describeGap(numbers, "the feeder's check meter", "the meters behind it")} No site is named yet.`,
  },
  district_gap: {
    name: "Unexplained energy in the district",
    describe: (numbers) =>
      `${describeGap(numbers, "the grid connection's meter", "the feeders")} No site is named yet.`,
  },
  false_meter: {
    name: "Meter reads wrong",
    describe: (numbers) =>
      `${describeGap(numbers, "the check meter", "the meters behind it")} The gap follows this site's load.`,
  },
  quarantine: {
    name: "Conflicting bids",
    describe: () =>
      "The site signed two different bids for one round. It keeps its last plan, and cannot bid.",
  },
  overdue_call: {
    name: "Collateral call unpaid",
    describe: () => "The site has not paid a collateral call by its due date, and has no credit.",
  },
  equivocation: { name: "Conflicting bids", describe: () => "It signed two different bids for one round." },
  out_of_bounds: { name: "Bid out of bounds", describe: () => "It bid more than its signed limits allow." },
  non_convex: {
    name: "Inconsistent bids",
    describe: () => "Its bids reacted to the price as no real costs would.",
  },
  beyond_limit: {
    name: "Bid beyond its limit",
    describe: () => "It bid more than its meter history allows.",
  },
  missing_notice: {
    name: "Bid without notice",
    describe: () => "It bid an unusual power without announcing it.",
  },
  relaxed_bid: {
    name: "Undecided bid",
    describe: () => "Its bid left on/off decisions open after they were due.",
  },
  bad_signature: {
    name: "Invalid signature",
    describe: () => "Its bid had a signature that does not verify.",
  },
  vote_equivocation: {
    name: "Conflicting votes",
    describe: () => "It signed two votes that contradict each other.",
  },
};
