"""The utility's tariff, which a grid connection declares so that the ledger can return congestion rent.

Uncongested prices equal it already, so it reveals nothing of the site's own costs. Its limits are those
of the site's meter: the contract, less what the site's other devices are planned to use of it.
"""

import datetime
from collections.abc import Sequence
from itertools import groupby
from typing import Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.encoding import (
    MAX_COUNTER,
    encode,
    encode_power_vector,
    encode_vector32,
    hash_record,
)
from gridquorum.protocol.entries import MAX_ENTRY_SIZE, PAYLOAD_OFFSET
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payments import (
    MAX_OFFER_STEP_COUNT,
    MAX_PRICE_MICROS_PER_KWH,
    GridOutage,
    OfferStep,
    PeakCharge,
    Tariff,
)
from gridquorum.protocol.units import (
    ELECTRICITY,
    HORIZON,
    INTERVAL_SECONDS,
    MAX_POWER_W,
    FloatArray,
    Int64Array,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import LocalPlan, SitePlanner
from gridquorum.site.specification import Grid

MAX_CONTROL_CHANGE_KW: Final = 1.0
# Leaves room for the sequence number and the solve.
MAX_TARIFF_SIZE: Final = MAX_ENTRY_SIZE - PAYLOAD_OFFSET - 16


def create_tariff(
    planner: SitePlanner,
    site: int,
    plan: LocalPlan | None,
    current_interval: int,
    key: SigningKey,
    correction_offset: tuple[int, float] | None = None,
    late_offset_kw: float | None = None,
) -> Tariff | None:
    """Return None for a site without a grid. Of several grids, the rent starts beyond the widest prices.

    Without `plan`, it is for the set-points in force, from the next interval on. `correction_offset` is from
    the site's record. With `late_offset_kw`, it begins with `current_interval`, in which the
    mean draw of the site's other devices exceeds that of their set-points by that much.
    """
    grids = [device for device in planner.specification.devices if isinstance(device, Grid)]
    if not grids:
        return None
    first_interval = (
        current_interval + (late_offset_kw is None) if plan is None else plan.problem.first_interval
    )
    intervals = range(first_interval, first_interval + HORIZON)
    planned_kw = planner.list_controls(intervals) if plan is None else plan.get_controls()
    forecast = planner.forecast if plan is None else plan.problem.forecast
    values = _stack_terms(forecast, grids, first_interval, HORIZON)
    prices, limits_kw = values[:, :2], values[:, 2:].sum(0)
    own_use_kw = _compute_own_use_kw(planner, forecast, first_interval, planned_kw)
    offset_kw = compute_mean_offset_kw(planner, plan, first_interval) + (late_offset_kw or 0.0)
    own_use_kw[:, 0] += np.array([1, -1]) * offset_kw
    limits_kw -= own_use_kw
    prices = prices * MICROS_PER_CURRENCY / planner.account_unit_value
    micros = np.rint(prices).clip(-MAX_PRICE_MICROS_PER_KWH, MAX_PRICE_MICROS_PER_KWH).astype(np.int64)
    own_flows_w = _compute_own_flows(planner, planned_kw, own_use_kw)
    current_limits_w = None
    if current_interval == first_interval - 1:
        current_kw = _stack_terms(forecast, grids, current_interval, 1)[:, 2:].sum(0)
        controls_kw = planner.list_controls(range(current_interval, first_interval))
        current_kw -= _compute_own_use_kw(planner, forecast, current_interval, controls_kw)
        if correction_offset is not None and correction_offset[0] == current_interval:
            current_kw[:, 0] -= np.array([1, -1]) * correction_offset[1]
        import_w, export_w = _convert_limits(current_kw)[:, 0].tolist()
        current_limits_w = import_w, export_w
    timelines = (item for item in planner.timelines if isinstance(item.model.device, Grid))
    return_intervals = np.array([min(item.get_return_interval(), MAX_COUNTER) for item in timelines])
    outage, is_out = None, return_intervals > current_interval
    if is_out.any():
        outage = GridOutage(
            int(return_intervals.max()), _encode_limits(limits_kw - values[is_out, 2:].sum(0))
        )
    tariff = Tariff(
        site,
        0,
        first_interval,
        encode_vector32(np.stack((micros[:, 0].max(0), micros[:, 1].min(0)))),
        _encode_limits(limits_kw),
        current_limits_w,
        peak_charge=_create_peak_charge(planner, grids, first_interval, own_use_kw[0], key),
        is_offer=True,
        own_flows_w=encode_power_vector(own_flows_w) if own_flows_w.any() else None,
        outage=outage,
        excess_price_micros_per_kwh=_convert_excess_price(planner, grids[0]),
    )
    if len(grids) == 1:
        return tariff
    # A flow of the site's other devices that is not declared uses up the best grid's limit.
    hidden_w = _convert_limits(own_use_kw) - own_flows_w[::-1]
    stepped = replace(
        tariff, offer_steps=_list_offer_steps(micros, _convert_limits(values[:, 2:]), hidden_w, is_out)
    )
    # Without steps, the offer has only the widest prices, at which the site loses nothing.
    is_too_large = len(encode(stepped)) > MAX_TARIFF_SIZE or len(stepped.offer_steps) > MAX_OFFER_STEP_COUNT
    return tariff if is_too_large else stepped


def has_own_devices(planner: SitePlanner) -> bool:
    """Whether the site is a grid connection with devices beside its grids."""
    return planner.has_grid and not all(isinstance(item, Grid) for item in planner.specification.devices)


def compute_own_draw_kw(planner: SitePlanner, interval: int) -> float:
    """Return the electricity that the set-points of the devices beside the grids draw in `interval`."""
    controls_kw = planner.list_controls(range(interval, interval + 1))
    return float(_compute_own_use_kw(planner, planner.forecast, interval, controls_kw)[0, 0])


def select_own_controls(planner: SitePlanner, plan: LocalPlan) -> dict[int, FloatArray]:
    """Return by index the controls of the devices beside the grids that can change the site's electricity."""
    controls_kw = plan.get_controls()
    return {
        index: controls_kw[index]
        for index, timeline in enumerate(planner.timelines)
        for coupling in timeline.model.get_couplings(planner.forecast, plan.problem.first_interval, HORIZON)
        if coupling.market == ELECTRICITY and not isinstance(timeline.model.device, Grid)
    }


def has_changed_controls(plan: LocalPlan, old_controls_kw: dict[int, FloatArray]) -> bool:
    return any(
        np.abs(plan.get_controls()[index] - old_kw).max() > MAX_CONTROL_CHANGE_KW
        for index, old_kw in old_controls_kw.items()
    )


def _compute_own_flows(
    planner: SitePlanner, planned_kw: Sequence[FloatArray], own_use_kw: FloatArray
) -> Int64Array:
    """Only a flow in the direction of the site's row affects the rent, so no other is revealed."""
    supply_kw = _sum_imports_kw(planner, planned_kw) - own_use_kw[0]
    return _convert_limits(-own_use_kw * np.stack((supply_kw > 0, supply_kw < 0)))


def _list_offer_steps(
    micros: Int64Array, limits_w: Int64Array, used_w: Int64Array, is_out: NDArray[np.bool_]
) -> tuple[OfferStep, ...]:
    """All but `used_w` are by grid. The first three then have a row for the import and the export."""
    steps = []
    for row, sign in enumerate((1, -1)):
        order = np.lexsort((sign * micros[:, row], is_out[:, None].repeat(HORIZON, 1)), 0)
        free_w = (np.take_along_axis(limits_w[:, row], order, 0).cumsum(0) - used_w[row]).clip(0)
        widths_w = np.take_along_axis(np.diff(free_w, axis=0, prepend=0), np.argsort(order, 0), 0)
        steps += [
            OfferStep(bool(row), _encode_runs(prices), _encode_runs(width_w), is_grid_out)
            for prices, width_w, is_grid_out in zip(micros[:, row], widths_w, is_out.tolist(), strict=True)
            if width_w.any() and (prices != sign * (sign * micros[:, row]).max(0)).any()
        ]
    return tuple(steps)


def _encode_runs(values: Int64Array) -> tuple[tuple[int, int], ...]:
    return tuple((len(list(run)), value) for value, run in groupby(values.tolist()))


def _sum_imports_kw(planner: SitePlanner, planned_kw: Sequence[FloatArray]) -> FloatArray:
    import_kw = sum(
        controls_kw[0] - controls_kw[1]
        for timeline, controls_kw in zip(planner.timelines, planned_kw, strict=True)
        if isinstance(timeline.model.device, Grid)
    )
    return np.asarray(import_kw)


def _create_peak_charge(
    planner: SitePlanner, grids: list[Grid], first_interval: int, own_draw_kw: FloatArray, key: SigningKey
) -> PeakCharge | None:
    """The site's one meter does not show the separate peaks of several `grids`."""
    grid = grids[0]
    if len(grids) > 1 or not grid.peak_charge_per_kw:
        return None
    time = datetime.datetime.fromtimestamp((first_interval - 1) * INTERVAL_SECONDS, planner.forecast.timezone)
    month_start = datetime.datetime(time.year, time.month, 1, tzinfo=time.tzinfo)
    next_start = (month_start + datetime.timedelta(days=31)).replace(day=1)
    price_micros = grid.peak_charge_per_kw * MICROS_PER_CURRENCY / planner.account_unit_value
    mask_w = int.from_bytes(hash_record(b"base peak mask", key.seed)) % (MAX_COUNTER - MAX_POWER_W)
    return PeakCharge(
        round(min(price_micros, MAX_COUNTER)),
        tuple(_convert_limits((grid.base_peak_kw or 0.0) - own_draw_kw).tolist()),
        (int(month_start.timestamp()) // INTERVAL_SECONDS, int(next_start.timestamp()) // INTERVAL_SECONDS),
        mask_w + int(_convert_limits(np.array(grid.base_peak_kw or 0.0))),
    )


def _convert_excess_price(planner: SitePlanner, grid: Grid) -> int:
    if grid.excess_price_per_kwh is None:
        return 0
    price_micros = round(grid.excess_price_per_kwh * MICROS_PER_CURRENCY / planner.account_unit_value)
    return min(max(price_micros, 1), MAX_PRICE_MICROS_PER_KWH)


def _stack_terms(forecast: Forecast, grids: list[Grid], first_interval: int, count: int) -> FloatArray:
    """Return by grid the import and the export price, and then the two limits, by interval."""
    terms = ((grid.import_price, grid.export_price, grid.max_import_kw, grid.max_export_kw) for grid in grids)
    return np.array([[forecast.get_series(item, first_interval, count) for item in items] for items in terms])


def _compute_own_use_kw(
    planner: SitePlanner, forecast: Forecast, first_interval: int, controls_kw: Sequence[FloatArray]
) -> FloatArray:
    """Return what the devices beside the grids use of the import and of the export limit, by interval."""
    draw_kw = np.zeros(controls_kw[0].shape[1])
    for timeline, device_kw in zip(planner.timelines, controls_kw, strict=True):
        if not isinstance(timeline.model.device, Grid):
            draw_kw += timeline.model.compute_draw_kw(forecast, first_interval, device_kw)[ELECTRICITY]
    return np.stack((draw_kw, -draw_kw))


def compute_mean_offset_kw(planner: SitePlanner, plan: LocalPlan | None, interval: int) -> float:
    """Return the mean own use in `interval` less that of the set-points, which a correction has changed."""
    if plan is None or not has_own_devices(planner):
        return 0.0
    problem = plan.problem
    if (
        problem.remainder is None
        or problem.first_interval != interval
        or problem.specification is not planner.specification
    ):
        return 0.0
    rest_kw = _compute_own_use_kw(planner, problem.forecast, interval, plan.get_controls())[0, 0]
    return float(problem.uncontrolled_kw[ELECTRICITY] - (1 - problem.first_fraction) * rest_kw)


def _encode_limits(limits_kw: FloatArray) -> bytes:
    return encode_power_vector(_convert_limits(limits_kw) - _convert_limits(-limits_kw))


def _convert_limits(limits_kw: FloatArray) -> Int64Array:
    return np.rint(1000 * limits_kw).clip(0, MAX_POWER_W).astype(np.int64)
