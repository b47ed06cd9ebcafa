"""A backlog reaches the ledger in flights, and its oldest part says nothing about the present power."""

import pytest
from msgspec.structs import replace

from tests.market.limited_district import BATTERY, DEPOT, LIMIT_KINDS, start_district
from tests.market.test_corrections import create_step, list_corrections, run_until
from tests.market_scenarios.district import District
from tests.market_scenarios.test_shared_limit import start_hub

KINDS = (*LIMIT_KINDS, "shared")


def hold_readings(district, minute):
    """Run until `minute`, and return the readings instead of submitting them."""
    advance, backlog = district.physics.advance, []
    district.physics.advance = lambda time_ms: backlog.extend(advance(time_ms)) or []
    run_until(district, minute, spacing_s=10)
    district.physics.advance = advance
    return backlog


def submit_backlog(kind, second_flight_delay_ms):
    """An overload from minute 16 is undone later. The first flight ends before that."""
    if kind == "shared":
        # Only a site's readings of the last 150 s count.
        district, minute = start_hub(District, limit_kw=600)._simulation, 23.2
        district.run_until(15)
        for event in (create_step(170, 16, 23.5), create_step(-290, 23.5, 30)):
            district.add_event(replace(event, sites=("works",)))
    else:
        events = create_step(400, 16, 21), create_step(-550, 21, 25)
        district, minute = start_district(kind, (DEPOT, BATTERY), events=events), 20.5
    run_until(district, 15.5, spacing_s=30)
    first_flight, second_flight = hold_readings(district, minute), hold_readings(district, 25)
    for flight, delay_ms in ((first_flight, 0), (second_flight, second_flight_delay_ms)):
        for reading in flight:
            district.submit(reading.entry, delay_ms)
    district.physics.advance = lambda time_ms: []
    return run_until(district, 25.1, spacing_s=1)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("delay_ms", [200, 2500])
def test_an_overload_that_a_later_flight_undoes_starts_no_correction(kind, delay_ms):
    assert not list_corrections(submit_backlog(kind, delay_ms))


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_a_backlog_that_stops_delays_a_correction_by_seconds(kind):
    assert list_corrections(submit_backlog(kind, 60_000))
