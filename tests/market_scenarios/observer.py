"""Decodes what the market publishes, checks the invariants of every scenario, and writes the transcript."""

import itertools
from collections import Counter
from typing import NamedTuple

import numpy as np

from gridquorum.protocol.bills import MICROS_PER_CURRENCY, Bill, BillsSummary
from gridquorum.protocol.encoding import decode, decode_power_vector, decode_vector64
from gridquorum.protocol.final_bills import FinalBill, FinalDay
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import DocumentKind, Reason, ScheduleRow, ScheduleSummary, SolveEnd
from gridquorum.protocol.units import (
    ELECTRICITY,
    INTERVAL_HOURS,
    INTERVAL_MS,
    MARKET_COUNT,
    MARKETS,
    MINUTE_MS,
    PRICE_SCALE,
)
from tests.market_scenarios.transcript import format_fields, format_vector

# A bid gets these when it is late, so their occurrence depends on the count of rounds.
ROUTINE_REASONS = {
    Reason.WRONG_SOLVE,
    Reason.WRONG_ROUND,
    Reason.SUPERSEDED,
    Reason.DUPLICATE,
    Reason.CONTAINED,
}


class Schedule(NamedTuple):
    """Arrays are by market and column. Dictionaries are by site id or feeder name."""

    # Of column 0, counted from the scenario's start.
    first_interval: int
    prices: np.ndarray
    feeder_prices: dict
    shift_kw: np.ndarray
    power_kw: dict
    held_sites: list
    cut_sites: list
    summary: ScheduleSummary


class Solve(NamedTuple):
    """A solve with all its retries."""

    start_minute: float
    end_minute: float
    attempts: list[SolveEnd]
    # None if the solve has failed.
    schedule: Schedule | None

    @property
    def trigger(self):
        return self.attempts[0].trigger

    @property
    def failure(self):
        return self.attempts[-1].failure

    @property
    def duration_s(self):
        return 60 * (self.end_minute - self.start_minute)


class Observer:
    def __init__(self, genesis):
        self.genesis = genesis
        self.site_ids = [card.site_id for card in genesis.sites]
        self.lines = []
        self.outcome = self.schedule = None
        self.solves, self.flags = [], []
        # By site id and reason.
        self.rejection_counts = Counter()
        # By interval from the scenario's start: the summary, and the bills by site id.
        self.summaries, self.bills = [], []
        # By day: the same for the final runs.
        self.final_summaries, self.final_bills, self._final_parts = [], [], {}
        # The ids of the connected sites, for each market that has some.
        self._market_sites = {}
        for market, card in itertools.product(range(MARKET_COUNT), genesis.sites):
            if card.bounds[market] != Bounds(0, 0):
                self._market_sites.setdefault(market, []).append(card.site_id)
        self._attempts, self._start_minute = [], None
        self._printed_schedule, self._printed_bill_count, self._printed_day_count = None, 0, 0

    def convert_to_minute(self, time_ms):
        return (time_ms - self.genesis.first_interval * INTERVAL_MS) / MINUTE_MS

    def observe_block(self, time_ms, outcome, documents):
        self.outcome, minute, schedule = outcome, self.convert_to_minute(time_ms), None
        for kind, document in zip(outcome.document_kinds, documents, strict=True):
            if kind == DocumentKind.SCHEDULE:
                self.schedule = schedule = self._decode_schedule(*document.leaves)
            elif kind == DocumentKind.BILLS:
                self._add_bills(*document.leaves)
            elif kind == DocumentKind.FINAL_BILLS:
                bills = (decode(leaf, FinalBill) for leaf in document.leaves)
                self._final_parts |= {self.site_ids[bill.site]: bill for bill in bills}
            elif kind == DocumentKind.FINAL_DAY:
                self._add_final_day(decode(document.leaves[0], FinalDay).summary)
        for rejection in outcome.rejections:
            site_id = self._get_site_id(rejection.site)
            self.rejection_counts[site_id, rejection.reason] += 1
            if (
                rejection.reason not in ROUTINE_REASONS
                and self.rejection_counts[site_id, rejection.reason] == 1
            ):
                self._print_event(minute, f"first rejection of {site_id}: {rejection.reason.name.lower()}")
        for flag in outcome.flags:
            self.flags.append(flag)
            case = f", case {flag.case}" if flag.case else ""
            self._print_event(minute, f"flag on {self._get_site_id(flag.site)}: {flag.rule}{case}")
        for case in outcome.closed_cases:
            self._print_event(minute, f"case {case} closed")
        if outcome.solve_end is not None:
            self._add_attempt(minute, outcome.solve_end, schedule)
        if outcome.open_solve is not None and self._start_minute is None:
            self._start_minute = minute

    def get_metered_kw(self, site_id, interval, market=ELECTRICITY):
        return self.bills[interval][site_id].metered_wh[market] / 1000 / INTERVAL_HOURS

    def list_failures(self):
        return [solve.failure for solve in self.solves if solve.failure]

    def list_flags(self):
        """Return the site id and the rule of each."""
        return [(self._get_site_id(flag.site), flag.rule) for flag in self.flags]

    def list_cases(self):
        return sorted({flag.case for flag in self.flags} - {0})

    def sum_lines(self, site_id, *kinds, intervals=slice(None)):
        """Return the provisional lines of `kinds`, or else all, in the currency."""
        return _sum_lines(self.bills[intervals], site_id, kinds)

    def sum_final_lines(self, site_id, *kinds):
        return _sum_lines(self.final_bills, site_id, kinds)

    def get_blocked_amount(self, site_id):
        return self.bills[-1][site_id].account.blocked_micros / MICROS_PER_CURRENCY

    def print_results(self):
        """Print the schedule in force and the sum of the bills, as far as they are new."""
        if self.schedule is not self._printed_schedule:
            self._printed_schedule = self.schedule
            self._print_schedule(self.schedule)
        if len(self.bills) > self._printed_bill_count:
            self._print_bills(self._printed_bill_count)
            self._printed_bill_count = len(self.bills)
        for day in range(self._printed_day_count, len(self.final_bills)):
            self._print_final_bills(day)
        self._printed_day_count = len(self.final_bills)

    def _get_site_id(self, site):
        return "no site" if site is None else self.site_ids[site]

    def _decode_schedule(self, summary_leaf, *row_leaves):
        summary = decode(summary_leaf, ScheduleSummary)
        rows = dict(zip(self.site_ids, (decode(leaf, ScheduleRow) for leaf in row_leaves), strict=True))
        power_w = {site_id: decode_power_vector(row.power_w) for site_id, row in rows.items()}
        shift_w = decode_power_vector(summary.shift_w)
        imbalance_w = np.abs(np.sum(list(power_w.values()), 0) - shift_w).max()
        assert imbalance_w <= self.genesis.parameters.balance_tolerance_w, f"solve {summary.solve}"
        for card in self.genesis.sites:
            for row_w, bounds in zip(power_w[card.site_id], card.bounds, strict=True):
                assert -bounds.max_supply_w <= row_w.min() <= row_w.max() <= bounds.max_draw_w, card.site_id
        return Schedule(
            summary.first_interval - self.genesis.first_interval,
            decode_vector64(summary.prices) / PRICE_SCALE,
            {
                self.genesis.feeders[feeder].feeder: decode_vector64(prices) / PRICE_SCALE
                for feeder, prices in summary.compute_feeder_prices(
                    Members(self.genesis).feeder_parents
                ).items()
            },
            shift_w / 1000,
            {site_id: row_w / 1000 for site_id, row_w in power_w.items()},
            [site_id for site_id, row in rows.items() if row.is_held],
            [site_id for site_id, row in rows.items() if row.is_cut],
            summary,
        )

    def _add_bills(self, summary_leaf, *bill_leaves):
        summary, bills = decode(summary_leaf, BillsSummary), [decode(leaf, Bill) for leaf in bill_leaves]
        assert summary.interval == self.genesis.first_interval + len(self.bills), "an interval has no bills"
        total_micros = sum(bill.total_micros for bill in bills) + summary.balancing_payment_micros
        assert total_micros == 0, f"the payments of interval {len(self.bills)} do not sum to 0"
        self.summaries.append(summary)
        self.bills.append(dict(zip(self.site_ids, bills, strict=True)))

    def _add_final_day(self, summary):
        bills, self._final_parts = self._final_parts, {}
        total_micros = sum(bill.total_micros for bill in bills.values()) + summary.balancing_payment_micros
        total_micros += summary.default_fund_payment_micros + sum(
            dict(summary.suspense_payments_micros).values()
        )
        assert total_micros == 0, f"the final payments of day {len(self.final_bills)} do not sum to 0"
        self.final_summaries.append(summary)
        self.final_bills.append(bills)

    def _add_attempt(self, minute, end, schedule):
        assert (schedule is None) == (end.failure is not None), f"solve {end.solve}"
        self._attempts.append(end)
        if end.is_retried:
            return
        self.solves.append(Solve(self._start_minute, minute, self._attempts, schedule))
        causes = dict.fromkeys(item.failure.cause.name.lower() for item in self._attempts[:-1])
        text = f"{self._attempts[0].trigger.name.lower()}: "
        text += f"retried ({', '.join(causes)}), " if causes else ""
        revisions = ", ".join(revision.name.lower() for revision in end.revisions)
        text += f"revised ({revisions}), " if revisions else ""
        text += "published" if end.failure is None else f"failed ({end.failure.cause.name.lower()})"
        self._print_event(self._start_minute, text)
        self._attempts, self._start_minute = [], None

    def _print_event(self, minute, text):
        """Repeats share a line: within an interval their count can depend on a few W."""
        line = f"interval {minute // 15:.0f}"
        last_line, _, last_text = self.lines[-1].partition("  ")
        if last_text != text:
            self.lines.append(f"{line}  {text}")
        elif last_line != line:
            self.lines[-1] = f"{last_line.partition('..')[0]}..{minute // 15:.0f}  {text}"

    def _print_schedule(self, schedule):
        marks = {"held": schedule.held_sites, "cut": schedule.cut_sites}
        for market, site_ids in self._market_sites.items():
            shift = format_vector(schedule.shift_kw[market], 1, "shift.")
            self.lines.append(f"{MARKETS[market]} schedule from interval {schedule.first_interval}{shift}")
            self._print_vector("price", schedule.prices[market], 3)
            for feeder, prices in schedule.feeder_prices.items():
                self._print_vector(f"{feeder} price", prices[market], 3)
            for site_id in site_ids:
                suffix = "".join(f" {mark}" for mark, marked_ids in marks.items() if site_id in marked_ids)
                self._print_vector(f"{site_id} kW", schedule.power_kw[site_id][market], 1, suffix)

    def _print_vector(self, label, values, digit_count, suffix=""):
        self.lines.append(f"  {label:<14}{format_vector(values, digit_count)}{suffix}".rstrip())

    def _print_bills(self, first_interval):
        drift_kwh = {
            f"{market}.{name}": kwh
            for market, account in zip(MARKETS, self.outcome.drift, strict=True)
            for name, kwh in account.convert_to_kwh().items()
        }
        self.lines.append(
            f"bills of intervals {first_interval}..{len(self.bills) - 1}{format_fields(drift_kwh, 1)}"
        )
        intervals = slice(first_interval, None)
        for site_id in self.site_ids:
            kinds = sorted({line.kind for bills in self.bills[intervals] for line in bills[site_id].lines})
            amounts = {
                kind.name.lower(): self.sum_lines(site_id, kind, intervals=intervals) for kind in kinds
            }
            bill = self.bills[-1][site_id]
            balances = {
                "balance.blocked": bill.account.blocked_micros,
                "balance.called": bill.account.called_micros,
                "balance.arrears": bill.account.arrears_micros,
            }
            amounts |= {name: micros / MICROS_PER_CURRENCY for name, micros in balances.items()}
            suffix = " estimated" * bill.is_estimated
            self.lines.append(f"  {site_id:<14}{format_fields(amounts, 2)}{suffix}".rstrip())

    def _print_final_bills(self, day):
        self.lines.append(f"final bills of day {day}")
        for site_id, bill in self.final_bills[day].items():
            kinds = sorted({line.kind for line in bill.lines})
            amounts = {kind.name.lower(): _sum_lines([{site_id: bill}], site_id, [kind]) for kind in kinds}
            self.lines.append(f"  {site_id:<14}{format_fields(amounts, 2)}".rstrip())


def _sum_lines(documents, site_id, kinds):
    lines = [line for bills in documents for line in bills[site_id].lines]
    return sum(line.amount_micros for line in lines if not kinds or line.kind in kinds) / MICROS_PER_CURRENCY
