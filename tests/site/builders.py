"""Small sites and steps whose results can be computed by hand."""

from types import SimpleNamespace

import numpy as np

from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.records import SiteRecord
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import SitePlanner
from gridquorum.site.specification import ConnectionLimits, SiteSpecification
from tests.site.random_sites import START_INTERVAL, UTC

WIDE_LIMITS = ConnectionLimits(1000, 1000)
STEP_W_FOR_PRICE_TAKER = 10**10


def create_planner(*devices, limits=WIDE_LIMITS, start=START_INTERVAL, timezone=UTC, **columns):
    site = SiteSpecification("site", electricity=limits, heat=WIDE_LIMITS, devices=devices)
    return SitePlanner(site, Forecast(start, columns, timezone), start)


def create_controller(planner):
    types = [device.type_name for device in planner.specification.devices]
    names = [f"{name}-{index}" if name in types[:index] else name for index, name in enumerate(types)]
    return Controller(planner, names, SiteRecord(), planner.first_interval, planner.first_interval)


def list_set_points(planner, interval):
    """Return each device with its controls and the resulting draw from each market."""
    controls = planner.list_controls(range(interval, interval + 1))
    return [
        SimpleNamespace(
            device=model.device,
            controls_kw=dict(zip(model.control_names, controls_kw[:, 0].tolist(), strict=True)),
            draw_kw=tuple(model.compute_draw_kw(planner.forecast, interval, controls_kw)[:, 0].tolist()),
        )
        for model, controls_kw in zip((item.model for item in planner.timelines), controls, strict=True)
    ]


def set_outage(planner, device_type, interval, is_out_of_service):
    for timeline in planner.timelines:
        if timeline.model.device.type_name == device_type:
            timeline.set_service(interval, not is_out_of_service)


def create_vector(electricity=0, heat=0):
    vector = np.empty(VECTOR_SHAPE, dtype=np.int64)
    vector[0], vector[1] = electricity, heat
    return vector


def answer_prices(problem, electricity=0.0, heat=0.0):
    """Solve with a reference of 0. The step is so large that it only breaks ties, evenly."""
    prices = create_vector(np.rint(electricity * PRICE_SCALE), np.rint(heat * PRICE_SCALE))
    step_w = create_vector(STEP_W_FOR_PRICE_TAKER, STEP_W_FOR_PRICE_TAKER)
    return problem.solve_step(create_vector(), step_w, prices)


def adopt_answer(planner, first_interval, electricity=0.0, heat=0.0):
    plan = answer_prices(planner.create_problem(first_interval), electricity, heat)
    planner.adopt_plan(first_interval, plan)
    return plan


def create_steps(*pairs):
    """Return the values of (value, count) pairs, followed by zeros up to the horizon."""
    values = np.concatenate([np.full(count, value) for value, count in pairs])
    return np.pad(values, (0, 96 - len(values)))
