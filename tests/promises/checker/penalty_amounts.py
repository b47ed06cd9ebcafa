"""A penalty is the violations' fees, plus what a flagged site's trades gain over the last clean prices."""

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.lines import PENALTY, sum_lines
from tests.promises.checker.penalties import VIOLATION_RULES, compute_fee_micros
from tests.promises.checker.positions import FinalValues, list_traded_intervals


def check_penalty_amounts(district, ledger, documents, verdict):
    """`documents` must precede every ruling, which can charge any site."""
    documents_by_height = {document.height: document for document in documents}
    # The block after a schedule's trades it, before that block's own flags.
    solves_by_height = {item.last_height + 1: item for item in ledger.solves.values() if item.is_published}
    fees_micros = [compute_fee_micros(district, site) for site in range(len(district.sites))]
    trades, flagged_sites = _Trades(district, ledger), set()
    # By site: the least and the most that the next bill charges.
    due_micros = np.zeros((len(district.sites), 2), np.int64)
    for height in range(1, max(documents_by_height, default=0) + 1):
        if solve := solves_by_height.get(height):
            if len(ledger.get_schedule_leaves(solve.last_height) or []) != 1 + len(district.sites):
                return  # `balanced` reports this.
            quarantined_sites = ledger.find_quarantined_sites(solve)
            for site, gains_micros in trades.add_schedule(solve, flagged_sites | quarantined_sites).items():
                due_micros[site] += gains_micros + fees_micros[site] * (site in quarantined_sites)
            flagged_sites = set()
        for flag in ledger.get_header(height).flags:
            if flag.site is not None and not flag.case:
                flagged_sites.add(flag.site)
                due_micros[flag.site] += fees_micros[flag.site] * (flag.rule in VIOLATION_RULES)
        if document := documents_by_height.get(height):
            for bill, (min_micros, max_micros) in zip(document.bills, due_micros.tolist(), strict=True):
                verdict.count("exact penalties", 0 < min_micros == max_micros)
                if not min_micros <= (amount_micros := sum_lines(bill, PENALTY)) <= max_micros:
                    text = f"site {bill.site}'s bill for interval {document.interval} has a penalty"
                    verdict.fail(
                        "billed", f"{text} of {amount_micros}, expected {min_micros} to {max_micros}"
                    )
            due_micros[:] = 0


class _Trades:
    """Only a bill shows an interval's cap, so a scarce price counts at the lowest and the highest."""

    def __init__(self, district, ledger):
        self._district, self._ledger = district, ledger
        self._positions_w, self._clean_prices = FinalValues(), None

    def add_schedule(self, solve, flagged_sites):
        """Return the least and the most gain of each of `flagged_sites`."""
        leaves = self._ledger.get_schedule_leaves(solve.last_height)
        summary, power_w = decode(leaves[0]), np.array([row.power_w for row in wire.decode_rows(leaves)])
        prices, change_w = self._compute_prices(summary), np.zeros_like(power_w)
        if not flagged_sites or self._clean_prices is None:
            self._clean_prices = prices
        for column in range(wire.HORIZON):
            if (interval := summary[1] + column) in list_traded_intervals(self._ledger, solve):
                old_w = self._positions_w.begin_trade(solve, summary, interval, 0)
                change_w[..., interval % wire.HORIZON] = power_w[..., column] - old_w
                self._positions_w[interval] = power_w[..., column]
        gains_micros = {}
        for site in flagged_sites:
            discounts = self._clean_prices[:, None, site] - prices[None, :, site]
            values_micros = change_w[site] * discounts // wire.QWH_PER_KWH
            sums_micros = values_micros.min((0, 1)).sum(), values_micros.max((0, 1)).sum()
            gains_micros[site] = np.maximum(sums_micros, 0)
        return gains_micros

    def _compute_prices(self, summary):
        """Return them by cap, site, market and interval modulo HORIZON."""
        district = self._district
        site_prices = np.roll(
            district.spread_to_sites(district.compute_feeder_prices(summary)), summary[1], -1
        )
        caps = district.scarcity_cap_micros_per_kwh, district.price_cap_micros_per_kwh
        return np.array([site_prices.clip(-cap, cap) for cap in caps])
