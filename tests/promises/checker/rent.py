"""The congestion rent that the grid connection and the sites on congested feeders pay in an interval."""

import numpy as np

from tests.promises.checker.wire import QWH_PER_KWH

MAX_REVISABLE_TRADE_COUNT = 8


def compute_grid_rent(signed, position, document, site, power_w):
    """Return the rent in the trades and in the deviation to `power_w`, and the interval's peak charge."""
    rent_micros, terms = _compute_traded_rent(signed, position.trades, document, site)
    if terms is None:
        return 0, None
    price = document.summary.prices[0]
    rent_micros += _compute_rent(terms, price, power_w) - _compute_rent(
        terms, price, position.power_w[site, 0]
    )
    return rent_micros, terms[4]


def compute_feeder_rents(district, position, power_w):
    """Return by feeder what its subtree pays beyond its parent's prices, and the rounding error's limit."""
    old_w, rents_micros, term_count = 0, np.zeros(len(district.parents)), 0
    for trade in (*position.trades, *(item._replace(power_w=power_w) for item in position.trades[-1:])):
        for feeder, parent in enumerate(district.parents):
            if (premiums := trade.feeder_prices[feeder] - trade.feeder_prices[parent]).any():
                products = (trade.power_w - old_w) * premiums * district.find_covered_sites(feeder)
                rents_micros[feeder] += products.sum() / QWH_PER_KWH
                term_count += np.count_nonzero(products)
        old_w = trade.power_w
    return rents_micros, term_count


def _compute_traded_rent(signed, trades, document, site):
    """A trade has the tariff in force, or a later one that names its solve or an earlier one."""
    tariffs = signed.list_grid_terms(site, document.interval, document.height)
    rent_micros, old_w, old_terms = 0, 0, None
    for index, trade in enumerate(trades):
        later_trades = trades[index + MAX_REVISABLE_TRADE_COUNT :]
        applicable = [
            terms
            for height, solve, terms in tariffs
            if height <= trade.height
            or (
                solve is not None
                and solve <= trade.solve
                and all(height <= item.height for item in later_trades)
            )
        ]
        new_w = trade.power_w[site, 0]
        if applicable:
            terms = applicable[-1]
            # The old position counts within its own limits.
            rent_micros -= _compute_rent(
                terms[:2] + (old_terms or terms)[2:-1] + terms[-1:], trade.prices[0], old_w
            )
            rent_micros, old_terms = rent_micros + _compute_rent(terms, trade.prices[0], new_w), terms
        old_w = new_w
    return rent_micros, old_terms


def _compute_rent(terms, price, power_w):
    import_price, export_price, max_import_w, max_export_w, _, own_supply_w, own_draw_w, excess_price = terms
    if power_w < 0:
        tariff_price, margin, energy_qwh = import_price, price - import_price, min(-power_w, max_import_w)
    else:
        tariff_price, margin, energy_qwh = export_price, export_price - price, min(power_w, max_export_w)
    excess_qwh, excess_margin = int(abs(power_w) - energy_qwh) * (excess_price > 0), margin - excess_price
    excess_qwh *= 64 * excess_margin > abs(tariff_price) + excess_price
    energy_qwh = max(energy_qwh - (own_supply_w if power_w < 0 else own_draw_w), 0)
    energy_qwh *= 64 * margin > abs(tariff_price)
    return int(energy_qwh) * margin // QWH_PER_KWH + excess_qwh * excess_margin // QWH_PER_KWH
