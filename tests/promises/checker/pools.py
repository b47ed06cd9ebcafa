"""A day's pools have the amounts that its meters and prices give, and are shared by the members' energy."""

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
        for card, bill, site_weights_wh in zip(district.sites, day.bills, weights_wh.tolist(), strict=True):
            expected_micros = {
                (lines.RENT, None): _compute_share(day.rent_pool, sum(site_weights_wh)),
                (lines.BALANCING, None): _compute_share(day.balancing_pool, sum(site_weights_wh)),
            }
            neighbours = [] if card.feeder is None else district.list_feeder_sites(card.feeder)
            for market, energy in enumerate(bill.energies):
                pools = [_get_loss_pool(day, neighbours, market)] if neighbours else []
                if [Pool(*pool) for pool in energy.loss_pools] != pools:
                    verdict.fail("billed", f"{bill.name} has another loss pool than its feeder")
                expected_micros[lines.FEEDER_LOSS, market] = sum(
                    _compute_share(p, energy.weight_wh) for p in pools
                )
            lines.check_lines(bill, expected_micros, verdict)


def _compute_share(pool, weight_wh):
    return pool.amount_micros * weight_wh // max(pool.total_weight_wh, 1)


def _get_loss_pool(day, sites, market):
    """Return the amount in the bill of the first of a feeder's `sites`, and the weight of all."""
    energies = [day.bills[site].energies[market] for site in sites]
    return Pool(sum(pool[0] for pool in energies[0].loss_pools), sum(item.weight_wh for item in energies))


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


def check_feeder_gaps(district, meters, days, verdict):
    """The value of a check meter's excess is shared as losses, or waits in the feeder's suspense account.

    `days` must precede every ruling, which moves an amount that no reading shows.
    """
    for feeder, key in enumerate(district.check_meter_keys):
        sites = district.list_feeder_sites(feeder)
        for day in days if sites else ():
            readings = meters[key].select(day.cutoff_height, day.intervals.start * INTERVAL_MS)
            checked_wh = [readings.measure_interval_wh(interval) for interval in day.intervals]
            # Later days then correct an estimate of the check meter.
            if any(item is None for item in checked_wh) or not meters.is_regular(key, day.cutoff_height):
                break
            gap_micros, premium_micros = (
                -sum(lines.sum_lines(day.bills[i], lines.CORRECTION) for i in sites),
                0,
            )
            for index, document in enumerate(day.documents):
                gap_qwh = 4 * (checked_wh[index] - np.sum([day.get_metered_wh(i, index) for i in sites], 0))
                summary, bill = document.summary, document.bills[sites[0]]
                gap_micros += int((gap_qwh * lines.get_prices(summary, bill) // QWH_PER_KWH).sum())
                # While the gap is in doubt, energy that the sites' meters invent has the reference price.
                premiums = lines.compute_premiums(district, summary, bill)
                premium_micros += int((-gap_qwh * premiums // QWH_PER_KWH).clip(0).sum())
            paid_micros = sum(_get_loss_pool(day, sites, market).amount_micros for market in lines.MARKETS)
            paid_micros += day.suspense_payments_micros.get(feeder, 0)
            verdict.count("feeder gaps")
            if not gap_micros <= paid_micros <= gap_micros + premium_micros:
                verdict.fail(
                    "billed", f"feeder {feeder} pays {paid_micros} in {day.name} for a gap of {gap_micros}"
                )
