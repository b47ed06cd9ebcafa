"""A plan with on/off decisions has no price beyond about twice its relaxed, usual or traded one."""

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire

MARGIN_MICROS_PER_KWH = 100_000
# Each of the prices is rounded to micros, and one is then doubled.
ROUNDING_MICROS_PER_KWH = 3


def check_price_caps(district, ledger, signed, timeline, verdict):
    """No document states the usual prices, so the extremes of all begun intervals bound them."""
    # By interval: the district's prices in each schedule, and those together with the relaxed ones.
    published, stated = {}, {}
    # By interval: the rows of each schedule.
    rows_w, switching_sites = {}, sorted(set().union(*signed.relaxed_sites.values()))
    for solve in ledger.solves.values():
        if not solve.is_published or not (leaves := ledger.get_schedule_leaves(solve.last_height)):
            continue
        summary, lying_sites = decode(leaves[0]), timeline.find_liars(solve.first_height)[0]
        prices, relaxed_vector = wire.convert_prices(summary[2]), next(iter(summary[10:]), None)
        relaxed = prices if relaxed_vector is None else wire.convert_prices(relaxed_vector)
        columns = [solve.first_interval - summary[1]] if solve.is_amendment else range(wire.HORIZON)
        power_w = np.array([row.power_w for row in wire.decode_rows(leaves)])[switching_sites]
        verdict.count("capped")
        if relaxed_vector is not None:
            verdict.count("schedules with relaxed prices")
            begun = [item for key, items in stated.items() if key < solve.first_interval for item in items]
            usual = np.array([district.starting_prices, (0, 0), *begun])
            for column in columns[solve.is_correction :]:
                references = usual.min(0), usual.max(0), relaxed[:, column]
                tariff = max(signed.list_import_prices(summary[1] + column, solve.last_height), default=0)
                allowed = [*published.get(summary[1] + column, []), (tariff + tariff // 64, 0)]
                signs = _find_excess_signs(prices[:, column], references, allowed)
                # A cap may be void only where the switching sites together trade in its favour.
                changes_w = power_w[..., column] - np.array(
                    [0 * power_w[..., 0], *rows_w.get(summary[1] + column, [])]
                )
                if (signs * ((changes_w * signs).sum(1).max(0) <= district.tolerance_w)).any():
                    verdict.fail("capped", f"solve {solve.number}'s price in column {column} passes its cap")
        elif signed.relaxed_sites.get(solve.number, set()) - set(lying_sites) and not solve.is_amendment:
            verdict.fail("capped", f"solve {solve.number} had relaxed bids, but states no relaxed prices")
        for column in columns:
            published.setdefault(summary[1] + column, []).append(prices[:, column])
            rows_w.setdefault(summary[1] + column, []).append(power_w[..., column])
            stated.setdefault(summary[1] + column, []).extend(item[:, column] for item in (prices, relaxed))


def _find_excess_signs(prices, references, traded):
    lowest = np.min([2 * np.min(references, 0) - MARGIN_MICROS_PER_KWH, *traded], 0)
    highest = np.max([2 * np.max(references, 0) + MARGIN_MICROS_PER_KWH, *traded], 0)
    return np.sign(prices - prices.clip(lowest - ROUNDING_MICROS_PER_KWH, highest + ROUNDING_MICROS_PER_KWH))
