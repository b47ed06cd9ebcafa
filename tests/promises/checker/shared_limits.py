"""A shared limit's flow is its members' sum, and its overruns and unmetered sites pay as documented."""

from collections import Counter

import numpy as np

from tests.promises.checker import lines
from tests.promises.checker.final_energy import ESTIMATED, INTERPOLATED
from tests.promises.checker.wire import QWH_PER_KWH


def check_shared_limit(district, days, verdict):
    for day in days:
        overruns, expected_micros = _compute_limit_lines(district, day)
        verdict.count("overruns", len(overruns))
        if overruns != list(day.overruns):
            verdict.fail("billed", f"{day.name} has the overruns {day.overruns}, expected {overruns}")
        for bill in day.bills:
            kinds = lines.OVERRUN, lines.UNMETERED
            lines.check_lines(bill, {(kind, 0): expected_micros[bill.site, kind] for kind in kinds}, verdict)


def _compute_limit_lines(district, day):
    """Return the day's overruns, and the amounts by site and kind."""
    overruns, amounts_micros = [], Counter()
    if district.shared_limit is None:
        return overruns, amounts_micros
    limit_site, max_import_w, max_export_w, excess_price = district.shared_limit
    max_price = min(excess_price or np.inf, district.price_cap_micros_per_kwh)
    for index, document in enumerate(day.documents):
        if document.summary.is_unplanned:
            continue
        price, deviations_w, flow_w = document.summary.prices[0], {}, 0
        for site, card in enumerate(district.sites[:limit_site]):
            energy = day.bills[site].energies[0]
            flow_w += (power_w := 4 * energy.metered_wh[index])
            if not lines.has_row(district, document.summary, site):
                continue
            deviations_w[site] = power_w - document.bills[site].scheduled_w[0]
            if card.feeders[0] is None and energy.qualities[index] in (INTERPOLATED, ESTIMATED):
                room_w = (card.bounds[0][0] if price > 0 else -card.bounds[0][1]) - power_w
                amounts_micros[site, lines.UNMETERED] += max(room_w * price // QWH_PER_KWH, 0)
        sign = 1 if flow_w > 0 else -1
        if (excess_w := abs(flow_w) - (max_import_w if flow_w > 0 else max_export_w)) > 0:
            added_w = {site: sign * item for site, item in deviations_w.items() if sign * item > 0}
            total_w = sum(added_w.values())
            surcharge = max(max_price - sign * price, 0) * min(excess_w, total_w) // max(total_w, 1)
            overruns.append([document.interval, sign * excess_w, sign * surcharge])
            for site, power_w in added_w.items():
                amounts_micros[site, lines.OVERRUN] += power_w * surcharge // QWH_PER_KWH
    return overruns, amounts_micros
