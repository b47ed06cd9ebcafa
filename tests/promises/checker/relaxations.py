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
    for solve in ledger.solves.values():
        if not solve.is_published or not (leaves := ledger.get_schedule_leaves(solve.last_height)):
            continue
        summary, lying_sites = decode(leaves[0]), timeline.find_liars(solve.first_height)[0]
        prices, relaxed_vector = wire.convert_prices(summary[2]), next(iter(summary[10:]), None)
        relaxed = prices if relaxed_vector is None else wire.convert_prices(relaxed_vector)
        columns = [solve.first_interval - summary[1]] if solve.is_amendment else range(wire.HORIZON)
        verdict.count("capped")
        if relaxed_vector is not None:
            verdict.count("schedules with relaxed prices")
            begun = [item for key, items in stated.items() if key < solve.first_interval for item in items]
            usual = np.array([district.starting_prices, (0, 0), *begun])
            for column in columns:
                references = usual.min(0), usual.max(0), relaxed[:, column]
                if _is_beyond(prices[:, column], references, published.get(summary[1] + column, [])):
                    verdict.fail("capped", f"solve {solve.number}'s price in column {column} passes its cap")
        elif signed.relaxed_sites.get(solve.number, set()) - set(lying_sites) and not solve.is_amendment:
            verdict.fail("capped", f"solve {solve.number} had relaxed bids, but states no relaxed prices")
        for column in columns:
            published.setdefault(summary[1] + column, []).append(prices[:, column])
            stated.setdefault(summary[1] + column, []).extend(item[:, column] for item in (prices, relaxed))


def _is_beyond(prices, references, traded):
    lowest = np.min([2 * np.min(references, 0) - MARGIN_MICROS_PER_KWH, *traded], 0)
    highest = np.max([2 * np.max(references, 0) + MARGIN_MICROS_PER_KWH, *traded], 0)
    return (np.abs(prices - prices.clip(lowest, highest)) > ROUNDING_MICROS_PER_KWH).any()
