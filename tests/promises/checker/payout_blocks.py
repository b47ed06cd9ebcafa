"""Each payout block follows from the open cases and the unexplained energy. No header names the suspects."""

import math

import numpy as np

from tests.promises.checker.lines import compute_premiums
from tests.promises.checker.wire import QWH_PER_KWH

GAP_RULES = ("feeder_gap", "district_gap", "false_meter")
RULES_WITHOUT_GAP = ("quarantine", "overdue_call")
# The sites of these cases may still be paid.
RULES_WITHOUT_LIE = ("meter_silent", "overdue_call")


def check_payout_blocks(district, ledger, signed, positions, documents, days, verdict):
    """`documents` must precede every ruling, after which a liable site's block outlasts its case."""
    # By feeder: the least and the most that its unexplained energy can be worth.
    gaps_micros, old_deposits = np.zeros((len(district.feeder_keys), 2)), None
    cases = _OpenCases(ledger)
    for document in documents:
        # The flags of a bill's own block may precede it or follow it.
        old_flags, flags = cases.advance(document.height - 1), cases.advance(document.height)
        lasting_flags = [flag for flag in flags if flag in old_flags]
        for feeder in range(len(gaps_micros)):
            low, high = _bound_gap_micros(district, signed.meters, positions, document, feeder)
            # Before a case, a gap counts only while it is undecided.
            is_open = any(flag.feeder == feeder and flag.rule in GAP_RULES for flag in lasting_flags)
            gaps_micros[feeder] += (low, high) if is_open else (min(low, 0), max(high, 0))
        if any(day.cutoff_height <= document.height for day in days):
            # A final run values the gap anew, and `pools.py` checks that.
            gaps_micros[:] = -math.inf, math.inf
        for bill in document.bills:
            deposits = [bill.deposit, *([old_deposits[bill.site]] if old_deposits else [])]
            min_micros, _ = _bound_block_micros(
                district, lasting_flags, gaps_micros, bill.site, min(deposits)
            )
            _, max_micros = _bound_block_micros(
                district, old_flags + flags, gaps_micros, bill.site, max(deposits)
            )
            verdict.count("payout blocks", bool(bill.account.blocked))
            if not min_micros <= bill.account.blocked <= max_micros:
                reason = (
                    f", expected {min_micros:.0f} to {max_micros:.0f}" if max_micros else " without a cause"
                )
                verdict.fail("billed", f"{bill.name} blocks {bill.account.blocked}{reason}")
        old_deposits = [bill.deposit for bill in document.bills]


class _OpenCases:
    def __init__(self, ledger):
        self._ledger, self._height, self._flags_by_case = ledger, 0, {}

    def advance(self, height):
        """Return the latest flag of each case that is open after `height`."""
        for header in map(self._ledger.get_header, range(self._height + 1, height + 1)):
            self._flags_by_case |= {flag.case: flag for flag in header.flags if flag.case}
            for case in header.outcome[6]:
                self._flags_by_case.pop(case, None)
        self._height = height
        return list(self._flags_by_case.values())


def _bound_gap_micros(district, meters, positions, document, feeder):
    """Return the range of the value of a check meter's excess over the meters below it, and the losses."""
    keys = [district.check_meter_keys[item] for item in (feeder, *district.list_children(feeder))]
    checked_wh = [meters[key].select(document.height).measure_interval_wh(document.interval) for key in keys]
    if any(item is None for item in checked_wh) or not all(
        meters.is_regular(key, document.height) for key in keys
    ):
        return -math.inf, math.inf
    is_attached, prices = (
        district.find_attached_sites(feeder),
        positions.get_feeder_prices(document.interval, feeder),
    )
    metered_wh = np.array([bill.metered_wh for bill in document.bills]) * is_attached
    gap_qwh = 4 * (checked_wh[0] - sum(checked_wh[1:]) - metered_wh.sum(0))
    # Energy that the sites' meters invent is worth the reference price.
    premiums = (-gap_qwh * compute_premiums(district, document.summary, prices)).clip(0)
    value_micros = ((gap_qwh * prices).sum() + premiums.sum()) / QWH_PER_KWH
    # A bill shows only the net energy, so the losses are those of a throughput between that and the bounds.
    bounds_w = np.array([site.bounds for site in district.sites]).sum(2) * is_attached
    min_wh, max_wh = abs(metered_wh).sum(0), bounds_w.sum(0) / 4
    losses_micros = np.array([min_wh, np.maximum(min_wh, max_wh)]) * district.feeder_loss_ppm * prices / 1e9
    rounding_micros = abs(prices).sum() / 1000 * bool(district.feeder_loss_ppm) + 6
    return (
        value_micros - losses_micros.max(0).sum() - rounding_micros,
        value_micros - losses_micros.min(0).sum() + rounding_micros,
    )


def _bound_block_micros(district, flags, gaps_micros, site, deposit_micros):
    """Return the least and the most that the cases of `flags` block. No bill shows the district's gap."""
    ranges_micros = [(0, 0)]
    for flag in flags:
        if flag.site == site and flag.rule not in RULES_WITHOUT_LIE:
            ranges_micros.append((deposit_micros, deposit_micros))
        if flag.rule not in RULES_WITHOUT_GAP:
            min_micros, max_micros = (0, math.inf) if flag.feeder is None else gaps_micros[flag.feeder]
            if flag.site == site:
                ranges_micros.append((min_micros, max_micros))
            elif flag.site is None and flag.feeder in (None, *district.sites[site].feeders):
                ranges_micros.append((0, max_micros))
    return map(max, zip(*ranges_micros, strict=True))
