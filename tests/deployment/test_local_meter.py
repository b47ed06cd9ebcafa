"""The sign of the power that the site limiter receives from a local meter."""

from decimal import Decimal

import pytest

from gridquorum.equipment.driver import Snapshot
from gridquorum.health.problems import ProblemCode
from gridquorum.site.control.site_limit import SiteLimiter
from gridquorum.site.live.equipment.limit_loop import LimitLoop
from tests.deployment.test_derived_forecasts import load_site
from tests.deployment.test_live_site import run_with_site, send_forecast

POWER_MAP = """
[local_meter]
type = "modbus"
host = "127.0.0.1"
points.power_w = { address = 0, data_type = "int32" }
"""
FULL_MAP = f"""{POWER_MAP}
points.drawn_wh = {{ address = 2, data_type = "uint32" }}
points.supplied_wh = {{ address = 4, data_type = "uint32" }}
"""
P1_PORT = '[local_meter]\ntype = "p1"\nserial_port = "/dev/unused"\n'
POLL_PERIOD_S = 10


@pytest.fixture
def list_limiter_inputs(root, monkeypatch):
    """Return a function that starts an agent, and returns the `metered_kw` of each step of its limiter."""
    inputs_kw = []
    monkeypatch.setattr(SiteLimiter, "run_step", lambda *arguments: inputs_kw.append(arguments[4]) or 0.0)

    def list_limiter_inputs(config, polls, handle_step=lambda loop: None):
        def run_polls(site):
            send_forecast(site)
            clock = site._clock
            clock.get_monotonic_ms = clock.get_time_ms
            loop = LimitLoop(site, clock)
            loop.run_step(site.get_controller(), {})
            for values in polls:
                clock.time_ms += 1000 * POLL_PERIOD_S
                loop.add_snapshot(Snapshot({name: Decimal(value) for name, value in values.items()}, {}))
                loop.run_step(site.get_controller(), {})
                handle_step(loop)

        run_with_site(load_site(root, config=config), run_polls)
        return inputs_kw

    return list_limiter_inputs


def create_polls(draws_kw, power_sign=1, resolution_wh=1):
    """Each draw has lasted since the previous poll."""
    drawn_wh = supplied_wh = 0
    for draw_kw in draws_kw:
        drawn_wh += max(draw_kw, 0) * POLL_PERIOD_S / 3.6
        supplied_wh += max(-draw_kw, 0) * POLL_PERIOD_S / 3.6
        yield {
            "power_w": 1000 * power_sign * draw_kw,
            "drawn_wh": drawn_wh // resolution_wh * resolution_wh,
            "supplied_wh": supplied_wh // resolution_wh * resolution_wh,
        }


@pytest.mark.parametrize("power_sign", [1, -1])
@pytest.mark.parametrize(
    ("draw_kw", "resolution_wh", "expected_step_count"), [(360, 1, 19), (-360, 1, 19), (90, 1000, 17)]
)
def test_limiter_never_receives_a_register_maps_wrong_sign(
    list_limiter_inputs, power_sign, draw_kw, resolution_wh, expected_step_count
):
    polls = create_polls([draw_kw] * 20, power_sign, resolution_wh)
    assert list_limiter_inputs(FULL_MAP, polls) == [draw_kw] * expected_step_count


@pytest.mark.parametrize("power_sign", [1, -1])
def test_register_change_across_a_reversal_of_the_power_does_not_decide_the_sign(
    list_limiter_inputs, power_sign
):
    """The power reverses just before the second poll, so the registers still show a draw."""
    polls = list(create_polls([360, 360, -36, -36], power_sign))
    polls[1]["power_w"] = -36_000 * power_sign
    assert list_limiter_inputs(FULL_MAP, polls) == [-36, -36]


def test_register_that_counts_downwards_does_not_reverse_the_sign(list_limiter_inputs):
    polls = [
        poll | {"supplied_wh": 10**9 - poll["supplied_wh"]} for poll in create_polls([36] * 3 + [-360] * 20)
    ]
    assert list_limiter_inputs(FULL_MAP, polls) == [36] * 2 + [-360] * 20


@pytest.mark.parametrize(
    ("config", "values"),
    [(POWER_MAP, {"power_w": 360_000}), (P1_PORT, {"power_w": 360_000, "drawn_wh": 5, "supplied_wh": 0})],
    ids=["no_energy_registers", "p1"],
)
def test_sign_that_is_standardized_or_unverifiable_is_used_from_the_first_poll(
    list_limiter_inputs, config, values
):
    assert list_limiter_inputs(config, [values]) == [360]


@pytest.mark.parametrize(("draw_kw", "expected_count"), [(360, 9), (0, 0)])
def test_frozen_energy_registers_are_a_problem_until_they_change(
    list_limiter_inputs, draw_kw, expected_count
):
    polls, codes = list(create_polls([draw_kw] * 2)), []
    list_limiter_inputs(
        FULL_MAP,
        [polls[0]] * 40 + [polls[1]],
        lambda loop: codes.append([problem.code for problem in loop.list_problems()]),
    )
    expected_codes = [[ProblemCode.LOCAL_METER_UNVERIFIED]] * expected_count
    assert codes == [[]] * (40 - expected_count) + expected_codes + [[]]
