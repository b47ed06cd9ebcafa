"""Infers the scale of a scenario's prices, which a real district's founders state in their charter."""

import numpy as np

from gridquorum.protocol.money import MAX_EXPONENT, AccountUnit
from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, FloatArray
from gridquorum.simulation.scenario import Scenario
from gridquorum.site.specification import Chp, CurtailableLoad, Generator, Grid, Series, Tariff

# In units of account. Prices overshoot before they settle, and end at 1,024.
MAX_CLEARING_PRICE = 600


def find_typical_price(scenario: Scenario) -> float | None:
    """Use the import tariff or, without one, the costs of generation and then of curtailment."""
    return next(
        (float(np.median(prices[prices > 0])) for prices in _list_prices(scenario) if prices.any()), None
    )


def choose_account_unit(scenario: Scenario) -> AccountUnit:
    if (typical_price := find_typical_price(scenario)) is None:
        return AccountUnit()
    unit = AccountUnit.from_typical_price(typical_price)
    # A unit more than ten times too large would cost accuracy in every ordinary solve.
    is_exceeded = MAX_CLEARING_PRICE < find_highest_price(scenario) / unit.value <= 10 * MAX_CLEARING_PRICE
    return AccountUnit(min(unit.exponent + is_exceeded, MAX_EXPONENT))


def find_highest_price(scenario: Scenario) -> float:
    """A peak that is set in one interval adds the whole demand charge to that interval's tariff."""
    grids = [device for site in scenario.sites for device in site.devices if isinstance(device, Grid)]
    import_price, *others = (float(prices.max(initial=0)) for prices in _list_prices(scenario))
    peak_price = max((grid.peak_charge_per_kw or 0.0 for grid in grids), default=0.0) / INTERVAL_HOURS
    excess_price = max((grid.excess_price_per_kwh or 0.0 for grid in grids), default=0.0)
    if scenario.shared_limit is not None:
        excess_price = scenario.shared_limit.excess_price_per_kwh
    return max(import_price + peak_price + excess_price, *others)


def _list_prices(scenario: Scenario) -> list[FloatArray]:
    """Return the first plan's absolute prices per kWh of import, of generation and of curtailment."""
    devices = [device for site in scenario.sites for device in site.devices]
    groups: tuple[list[Series], ...] = (
        [
            item.import_price
            for item in (*devices, *(site.tariff for site in scenario.sites))
            if isinstance(item, Grid | Tariff)
        ],
        [device.cost_per_kwh for device in devices if isinstance(device, Generator | Chp)],
        [device.cost_per_kwh for device in devices if isinstance(device, CurtailableLoad)],
    )
    forecast, first_interval = scenario.forecast, scenario.start_interval
    return [
        np.abs([forecast.get_series(item, first_interval, HORIZON) for item in group]) for group in groups
    ]
