// Names and explanations for the API's enumerations.

import { formatName } from "./format.js";

export const findTerm = (terms, key) => ({ name: formatName(key), text: "", ...terms[key] });

export const NEGATIVE_PRICE = "A negative price means a surplus: you are paid to draw, and pay to supply";

export const TRIGGERS = {
  correction: {
    name: "Correction",
    text: "The meters showed that a limit would be broken, so the rest of the interval was planned again.",
  },
  roll: { name: "Regular", text: "Every 15 minutes, the plan moves on by one interval." },
  drift: { name: "Drift", text: "The meters showed more or less energy than was planned." },
  request: {
    name: "Site's request",
    text: "A site's forecast or equipment changed, and it asked for a new plan.",
  },
  repeat: { name: "Repeat", text: "The ledger solved again by itself, to certify a provisional plan." },
};

export const findTrigger = ({ trigger, is_repeat: isRepeat }) => findTerm(TRIGGERS, isRepeat ? "repeat" : trigger);

export const FAILURE_CAUSES = {
  infeasible: { text: "Supply and demand did not meet at any price." },
  unconverged: { text: "Supply and demand had not met when the solve ran out of rounds." },
  timeout: { text: "The bids did not balance within the time limit." },
  interrupted: { text: "The ledger halted during the solve." },
  withdrawn: { text: "A site withdrew its bids, so the solve started again." },
  superseded: { text: "The solve only refined the schedule in force, and gave way to a more urgent one." },
  error: { text: "The market's software met an error of its own, so it published nothing." },
};

export const REVISIONS = {
  ranges: { name: "Wider ranges", text: "Some sites were allowed to bid beyond their meters' history." },
  margins: { name: "Smaller margins", text: "The plan keeps less of a limit free than usual." },
  ramps: { name: "Relaxed ramps", text: "Some generators may begin beyond their usual rate of change." },
  fallbacks: { name: "Cut fallbacks", text: "The standing plans of silent sites were cut to fit a limit." },
  shift: { name: "Less demand response", text: "The plan makes up for less of the drift than it set out to." },
  drift: { name: "New drift", text: "The meters showed further drift during the solve, which took it in." },
  limit: { name: "New limit", text: "A feeder's limit changed during the solve, which took it in." },
  withdrawal: { name: "Withdrawn bids", text: "A site could no longer follow its bids, and bid again." },
  request: { name: "New request", text: "A site's inputs changed during the solve, which took that in." },
  horizon: { name: "This interval only", text: "The correction left the later intervals as they were." },
  relief: { name: "Partial relief", text: "The sites could not cut enough, so the limit may still be passed." },
  commitment: { name: "On/off decisions", text: "Sites decided in stages when their plant runs." },
};

export const CONDITIONS = {
  healthy: { name: "Healthy", tone: "good", text: "It reports that it votes. Nothing proves that report." },
  lacks_history: {
    name: "Fetching history",
    text: "It votes, but lacks blocks, which must stay on the other validators.",
  },
  lagging: { name: "Catching up", text: "It answers, but lacks recent blocks." },
  isolated: {
    name: "Up, too few peers",
    text: "It runs, but reaches too few other validators to finalize a block.",
  },
  not_voting: { name: "Up, not voting", text: "It runs, and votes again once it has rejoined." },
  unreachable: { name: "Down", tone: "bad", text: "It does not answer this gateway." },
  refuses_key: {
    name: "Refuses the key",
    tone: "bad",
    text: "It runs, but the gateway's key is not a member's, or the validator has no seat.",
  },
  unknown: {
    name: "Not asked",
    tone: "neutral",
    text: "The gateway has just started.",
  },
  recorded: { name: "No fault", tone: "neutral", text: "No event of the scenario affected it at this time." },
  simulated_fault: { name: "Simulated fault", tone: "bad", text: "An event of the scenario struck it." },
};

export const LINE_KINDS = {
  trade: {
    name: "Planned energy",
    text: "The energy in your schedule. Each plan buys or sells the change at its own price, so this price is a mean.",
  },
  deviation: { name: "Deviation", text: "Metered minus planned energy, at the interval's last price." },
  deviation_adder: { name: "Deviation fee", text: "A fee per kWh of deviation, in either direction." },
  correction: { name: "Correction", text: "Readings that arrived after an earlier day's final run replaced its estimate." },
  feeder_loss: {
    name: "Feeder loss",
    text: "Your share of the energy lost on your feeder's cables and pipes.",
  },
  balancing: { name: "Balancing", text: "Your share of what is left over, so that all bills sum to zero." },
  held: {
    name: "Held for a case",
    text: "Money set aside until a case closes. It is negative when it returns.",
  },
  deposit: { name: "Deposit", text: "Refundable collateral. It is not a cost." },
  restitution: { name: "Restitution", text: "Unmetered energy for which a ruling found you liable." },
  penalty: { name: "Penalty", text: "A fee for a proven violation, or one that a ruling set." },
  rent: {
    name: "Congestion rent",
    text: "What the grid connection or a feeder earns while it is at its limit. It goes back to the members.",
  },
  default: {
    name: "Default",
    text: "A share of an invoice that a member did not pay, or its later recovery.",
  },
  overrun: {
    name: "Overrun",
    text: "The members together passed their shared limit, while your site was beyond its row in that direction. This is its share of the excess. The members get it back as rent.",
  },
  unmetered: {
    name: "Unmetered",
    text: "Your meter has no readings for a time in which the shared limit was congested. This is the congestion price on the rest of your connection.",
  },
  missed_row: {
    name: "Missed row",
    text: "Your site did not draw or supply part of its row, which is its planned energy, while the price was unusual. This line settles that part at the usual price instead.",
  },
  withdrawn_supply: {
    name: "Withdrawn supply",
    text: "A site withdrew supply that its meter had never shown, and power became scarce. It pays what its offer saved the buyers, and the other suppliers receive that.",
  },
  peak_charge: {
    name: "Peak charge",
    text: "What the utility charges the grid connection for a new monthly peak. The members share it through balancing.",
  },
  utility_invoice: {
    name: "Utility's invoice",
    text: "What the utility's invoice differs by from the grid connection's peak charges and declared tariff.",
  },
  denial: {
    name: "Late bids",
    text: "A site whose late or missing bids left a plan provisional trades at the worse of two prices. The other members share the difference.",
  },
  adjustment: {
    name: "Adjustment",
    text: "A transfer between sites that the validators' owners have approved, to amend earlier bills.",
  },
  silent_premium: {
    name: "Premium while silent",
    text: "Your meter was silent while the next meter up showed extra energy, which your late readings did not pay for in full.",
  },
  feeder_shortfall: {
    name: "Feeder shortfall",
    text: "Your feeder bought back more energy than its rent covers, so your site returns part of its gain.",
  },
  failed_solve: {
    name: "Failed solve",
    text: "A charge for a solve that failed because of your site's bids.",
  },
};

export const ACCOUNT_TERMS = {
  price: {
    name: "Last price",
    text: "The price in the last plan for an interval, after any cap. Deviations pay it.",
  },
  estimated: { name: "Estimated", text: "A reading was missing, so the plan or the other meters stand in." },
  provisional: {
    name: "Provisional",
    text: "A bill from the readings so far, without your shares of losses, rent and balancing. No invoice contains it.",
  },
  final: {
    name: "Final",
    text: "Once the readings are in, one bill for the whole day replaces its provisional ones, and never changes.",
  },
  uninvoiced: { name: "Billed, not invoiced yet", text: "The sum of your final and provisional bills since the last invoice." },
  arrears: { name: "Arrears", text: "What you left unpaid of earlier invoices." },
  called: {
    name: "Collateral call",
    text: "Bills that your money with the district did not cover. A payment counts towards your invoices.",
  },
  collateral: { name: "Required collateral", text: "Refundable money that must stay with the district." },
  deposit: {
    name: "Your money with the district",
    text: "What you paid in or were credited, less cleared invoices.",
  },
  due: {
    name: "To pay now",
    text:
      "The invoices that you owe, arrears and required collateral, less your money with the district; " +
      "or the collateral call, if that is more. It is rounded up, and the excess stays yours.",
  },
};
