"""The terms at which a solve answers for a silent grid connection (see `solve/grid_offer.py`)."""

import numpy as np

from gridquorum.market.balancing.limits import get_current_terms
from gridquorum.market.balancing.margins import Margins
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.tariffs import GridTerms, get_terms
from gridquorum.market.credit.ranges import DRAW, SUPPLY
from gridquorum.market.solve.admission import BidTable
from gridquorum.market.solve.grid_offer import GridOffer
from gridquorum.market.state import State
from gridquorum.market.topology.limit_flows import GRID_LIMIT
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.payments import MAX_EXCESS_PRICE_DIVISOR, MAX_PEAK_PRICE_SIXTEENTHS, Tariff
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MAX_POWER_W, PRICE_SCALE, QWH_PER_WH, Int64Array


def create_grid_offer(
    state: State, first_interval: int, bids: BidTable, margins: Margins, is_correction: bool
) -> GridOffer | None:
    """Return None if the grid connection has signed no tariff."""
    site = max(state.roster.topology.grid_sites, default=-1)
    if (tariff := state.settlement.tariffs.get(site)) is None:
        return None
    terms = [get_terms(tariff, first_interval + column) for column in range(HORIZON)]
    prices_micros = np.array([(item.import_price, item.export_price) for item in terms], np.int64).T
    import_prices, export_prices = prices_micros * PRICE_SCALE // MICROS_PER_CURRENCY
    export_prices = np.minimum(export_prices, import_prices)
    intervals = first_interval + np.arange(HORIZON)
    step_prices, step_limits_w = _sort_steps(tariff, terms, intervals, import_prices, export_prices)
    limits_w = contract_w = _compute_limits(tariff, intervals, margins)
    allowed_w = bids.limits.allowed_w[site, ELECTRICITY, :, None]
    if tariff.excess_price_micros_per_kwh:
        if is_correction and (current := get_current_terms(state.balancing_input, first_interval)):
            # The limit of a correction also contains the excess of the rows in force.
            free_w = np.array([current.max_export_w, current.max_import_w]) - margins.grid_margins_w[:, 0]
            contract_w[:, 0] = np.minimum(contract_w[:, 0], free_w.clip(0))
        connection_w = (allowed_w[::-1] - margins.grid_margins_w.clip(0)).clip(0)
        limits_w = np.where(_find_outage(tariff, intervals), contract_w, connection_w)
    limits_w = limits_w.clip(-allowed_w, allowed_w[::-1])
    limits_w[:, 1:] *= not bids.is_single_interval
    max_price = state.roster.parameters.infeasible_price * MAX_PEAK_PRICE_SIXTEENTHS // 16
    excess_price = tariff.excess_price_micros_per_kwh * PRICE_SCALE // MICROS_PER_CURRENCY
    return GridOffer(
        site,
        site == state.roster.topology.shared_limit_site,
        import_prices,
        step_prices,
        step_limits_w,
        max_import_w=limits_w[DRAW],
        max_export_w=limits_w[SUPPLY],
        peak_price=terms[0].peak_price_micros_per_kw * QWH_PER_WH * PRICE_SCALE // MICROS_PER_CURRENCY,
        max_surcharges=(max_price - import_prices).clip(0),
        paid_peak_w=_compute_paid_peaks(state, site, first_interval, terms),
        month_start_intervals=np.array([item.month_start_interval for item in terms], np.int64),
        excess_price=min(excess_price, state.roster.parameters.infeasible_price // MAX_EXCESS_PRICE_DIVISOR),
        contract_w=contract_w,
    )


def _find_outage(tariff: Tariff, intervals: Int64Array) -> Mask:
    return intervals < (0 if tariff.outage is None else tariff.outage.end_interval)


def _compute_limits(tariff: Tariff, intervals: Int64Array, margins: Margins) -> Int64Array:
    """Return the most that the site can export and import. It must draw at least a negative import limit."""
    columns = (intervals - tariff.first_interval) % HORIZON
    deficits_w = decode_power_vector(tariff.limits_w)[::-1, columns].clip(-MAX_POWER_W, 0)
    limits_w: Int64Array = margins.limits_w[GRID_LIMIT, ELECTRICITY] + deficits_w
    if tariff.outage is not None:
        remaining_w = decode_power_vector(tariff.outage.limits_w)[::-1, columns].clip(-MAX_POWER_W)
        np.minimum(limits_w, remaining_w, out=limits_w, where=_find_outage(tariff, intervals))
    # A margin never makes the site reverse its flow.
    return np.asarray(limits_w - np.minimum(margins.grid_margins_w, limits_w.clip(0)))


def _sort_steps(
    tariff: Tariff,
    terms: list[GridTerms],
    intervals: Int64Array,
    import_prices: Int64Array,
    export_prices: Int64Array,
) -> tuple[Int64Array, Int64Array]:
    """Return `GridOffer.step_prices` and `GridOffer.step_limits_w`."""
    columns, is_outage = (intervals - tariff.first_interval) % HORIZON, _find_outage(tariff, intervals)

    def expand_runs(runs: tuple[tuple[int, int], ...]) -> Int64Array:
        lengths, values = np.array(runs, np.int64).T
        return np.resize(values.repeat(lengths), HORIZON)[columns]

    # While the grids carry nothing, the site's meter shows the flow of its other devices.
    lowest_w = np.array([item.own_supply_w - item.own_draw_w for item in terms], np.int64)
    prices, widths_w = [export_prices], [np.zeros(HORIZON, np.int64)]
    for step in tariff.offer_steps:
        step_prices = expand_runs(step.prices_micros_per_kwh) * PRICE_SCALE // MICROS_PER_CURRENCY
        prices.append(step_prices.clip(export_prices, import_prices))
        widths_w.append(expand_runs(step.limits_w) * ~(is_outage & step.is_out_of_service))
        lowest_w -= widths_w[-1] * step.is_export
    order = np.argsort(prices, 0, kind="stable")
    sorted_prices, sorted_w = (np.take_along_axis(np.array(rows), order, 0) for rows in (prices, widths_w))
    return sorted_prices, lowest_w + sorted_w.cumsum(0)


def _compute_paid_peaks(state: State, site: int, first_interval: int, terms: list[GridTerms]) -> Int64Array:
    """The rows before `first_interval` that are not settled yet count like metered imports."""
    month = terms[0].month_start_interval
    peak, excess_w = state.settlement.peaks.get(month), 0
    if peak is not None and peak.masked_base_peak_w == terms[0].masked_base_peak_w:
        excess_w = max(peak.excess_w, 0)
    for interval, position in state.settlement.positions.items():
        rent = position.rents.get(site)
        if interval < first_interval and rent and rent.terms.month_start_interval == month:
            excess_w = max(excess_w, -int(position.power_w[site, ELECTRICITY]) - rent.terms.base_peak_w)
    peaks_w = (item.base_peak_w + excess_w * (item.month_start_interval == month) for item in terms)
    return np.array([min(peak_w, MAX_POWER_W) for peak_w in peaks_w], np.int64)
