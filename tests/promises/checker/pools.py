"""A day's pools have the amounts that its meters and prices give, and are shared by the members' energy."""

from collections import Counter

import numpy as np

from tests.promises.checker import lines
from tests.promises.checker.final_days import Pool
from tests.promises.checker.rent import compute_feeder_rents, compute_grid_rent
from tests.promises.checker.wire import INTERVAL_MS, QWH_PER_KWH


def check_shares(district, days, verdict):
    remainder_micros = 0
    for day in days:
        weights_wh = np.array(
            [[energy.weight_wh for energy in bill.energies] or [0, 0] for bill in day.bills]
        )
        if {day.rent_pool.total_weight_wh, day.balancing_pool.total_weight_wh} != {weights_wh.sum()}:
            verdict.fail("billed", f"the pools of {day.name} have another total weight than its bills")
        # The balancing account keeps only what the rounding of the shares leaves.
        remainder_micros -= day.account_payments_micros[0]
        if abs(remainder_micros) > len(day.bills):
            verdict.fail("billed", f"the balancing account keeps {remainder_micros} after {day.name}")
        loss_pools = _list_loss_pools(district, day)
        for card, bill, site_weights_wh in zip(district.sites, day.bills, weights_wh.tolist(), strict=True):
            expected_micros = {
                (lines.RENT, None): _compute_share(day.rent_pool, sum(site_weights_wh)),
                (lines.BALANCING, None): _compute_share(day.balancing_pool, sum(site_weights_wh)),
            }
            for market, energy in enumerate(bill.energies):
                pools = [loss_pools[feeder, market] for feeder in district.list_path(card.feeders[market])]
                if [Pool(*pool) for pool in energy.loss_pools] != pools:
                    verdict.fail("billed", f"{bill.name} has another loss pool than its feeders")
                expected_micros[lines.FEEDER_LOSS, market] = sum(
                    _compute_share(p, energy.weight_wh) for p in pools
                )
            lines.check_lines(bill, expected_micros, verdict)


def _compute_share(pool, weight_wh):
    return pool.amount_micros * weight_wh // max(pool.total_weight_wh, 1)


def _list_loss_pools(district, day):
    """Return by feeder and market the amount in the bill of its first site, and the weight of all."""
    amounts_micros, weights_wh = {}, Counter()
    for card, bill in zip(district.sites, day.bills, strict=True):
        for market, energy in enumerate(bill.energies):
            path = district.list_path(card.feeders[market])
            for feeder, pool in zip(path, (*energy.loss_pools, *[(0, 0)] * len(path)), strict=False):
                amounts_micros.setdefault((feeder, market), pool[0])
                weights_wh[feeder, market] += energy.weight_wh
    return {key: Pool(amount_micros, weights_wh[key]) for key, amount_micros in amounts_micros.items()}


def check_rents(district, signed, positions, days, verdict):
    """The pool has the positive rents. Only the premiums on missed rows cover the grid's negative one."""
    sites = range(len(district.sites))
    for day in days:
        grid_micros, pool_micros, tolerance_micros = dict.fromkeys(sites, 0), 0, 0
        for index, document in enumerate(day.documents):
            position = positions[document.interval]
            metered_wh = np.array([day.get_metered_wh(site, index) for site in sites])
            for site in (site for site in sites if district.sites[site].is_grid_connection):
                rent_micros, _ = compute_grid_rent(signed, position, document, site, 4 * metered_wh[site, 0])
                deficit_micros, refund_micros = max(-rent_micros, 0), 0
                if deficit_micros:
                    missed_micros = _sum_missed_rows(district, position, document, metered_wh)
                    # The product covers it by a fraction of 31 bits.
                    refund_micros = (
                        deficit_micros * min((missed_micros << 31) // deficit_micros, 1 << 31) >> 31
                    )
                grid_micros[site] += max(rent_micros, 0) - refund_micros
                pool_micros += max(rent_micros, 0)
            rents_micros, error_micros = compute_feeder_rents(district, position, 4 * metered_wh)
            pool_micros, tolerance_micros = (
                pool_micros + rents_micros.clip(0).sum(),
                tolerance_micros + error_micros,
            )
        for bill in day.bills:
            paid_micros = grid_micros[bill.site] * (not district.is_shared_limit(bill.site))
            if district.sites[bill.site].is_grid_connection and lines.get_amount(bill, lines.CORRECTION, 0):
                # The rent in its late energy is of earlier days, and at most that energy's `correction`.
                bound_micros = abs(lines.get_amount(bill, lines.CORRECTION, 0))
                late_micros = lines.get_amount(bill, lines.RENT, 0) - paid_micros
                late_micros = max(min(late_micros, bound_micros), -bound_micros)
                paid_micros, pool_micros = paid_micros + late_micros, pool_micros + late_micros
            lines.check_lines(bill, {(lines.RENT, 0): paid_micros}, verdict)
            pool_micros += lines.sum_lines(bill, lines.OVERRUN, lines.UNMETERED)
        if abs(day.rent_pool.amount_micros + pool_micros) > tolerance_micros:
            text = f"{day.name} returns a rent of {-day.rent_pool.amount_micros}"
            verdict.fail("billed", f"{text}, expected {pool_micros:.0f}")


def _sum_missed_rows(district, position, document, metered_wh):
    return sum(
        lines.compute_own_lines(district, document.summary, position, bill, item_wh, False)[
            lines.MISSED_ROW, 0
        ]
        for bill, item_wh in zip(document.bills, metered_wh, strict=True)
    )


def check_feeder_gaps(district, meters, positions, days, verdict):
    """The value of a check meter's excess is shared as losses, or waits in the feeder's suspense account.

    `days` must precede every ruling, which moves an amount that no reading shows.
    """
    for feeder in range(len(district.parents)):
        keys = [district.check_meter_keys[item] for item in (feeder, *district.list_children(feeder))]
        cells = np.argwhere(is_attached := district.find_attached_sites(feeder)).tolist()
        for day in days if district.find_covered_sites(feeder).any() else ():
            selected = (
                meters[key].select(day.cutoff_height, day.intervals.start * INTERVAL_MS) for key in keys
            )
            checked_wh = [[item.measure_interval_wh(i) for i in day.intervals] for item in selected]
            # Later days then correct an estimate of a check meter.
            if any(item is None for items in checked_wh for item in items):
                break
            if not all(meters.is_regular(key, day.cutoff_height) for key in keys):
                break
            gap_micros = -sum(lines.get_amount(day.bills[i], lines.CORRECTION, market) for i, market in cells)
            premium_micros, excesses_wh = 0, 2 * np.array(checked_wh[0]) - np.sum(checked_wh, 0)
            for index, document in enumerate(day.documents):
                metered_wh = np.array([day.get_metered_wh(site, index) for site in range(len(is_attached))])
                gap_qwh = 4 * (excesses_wh[index] - (metered_wh * is_attached).sum(0))
                prices = positions.get_feeder_prices(document.interval, feeder)
                gap_micros += int((gap_qwh * prices // QWH_PER_KWH).sum())
                # While the gap is in doubt, energy that the sites' meters invent has the reference price.
                premiums = lines.compute_premiums(district, document.summary, prices)
                premium_micros += int((-gap_qwh * premiums // QWH_PER_KWH).clip(0).sum())
            pools = _list_loss_pools(district, day)
            paid_micros = sum(pool.amount_micros for key, pool in pools.items() if key[0] == feeder)
            paid_micros += day.suspense_payments_micros.get(feeder, 0)
            verdict.count("feeder gaps")
            if not gap_micros <= paid_micros <= gap_micros + premium_micros:
                verdict.fail(
                    "billed", f"feeder {feeder} pays {paid_micros} in {day.name} for a gap of {gap_micros}"
                )
