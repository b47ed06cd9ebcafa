"""When the launcher skips time."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock, Mock, call

import pytest

from gridquorum.simulation.launcher.injector import Injector
from gridquorum.simulation.launcher.pacer import Pacer


def test_time_is_skipped_although_a_reading_becomes_due_during_each_block():
    meters = Mock(unsaved_count=1, has_backlog=False)
    meters.advance.side_effect = lambda _: setattr(meters, "unsaved_count", meters.unsaved_count + 1)
    recorder = Mock(height=0, is_solve_open=False, is_recording=False)

    async def finalize_block():
        recorder.height, meters.unsaved_count = recorder.height + 1, meters.unsaved_count - 1

    options, clock, changed = Mock(max_step_ms=1000), Mock(get_time_ms=lambda: 0), Mock(wait=finalize_block)
    pacer = Pacer(options, 10_000, Mock(), Mock(), meters, Mock(), recorder, clock, changed, AsyncMock())
    pacer._has_all_solves = lambda: recorder.height > 20 or pacer._skip.called
    pacer._skip, pacer._handle_stall = AsyncMock(), AsyncMock(return_value=None)
    pacer._find_due_time_ms = AsyncMock(return_value=5000)
    asyncio.run(pacer.run())
    pacer._skip.assert_awaited_once_with(1000)


@pytest.mark.parametrize(("is_solve_open", "has_backlog"), [(True, False), (False, True)])
def test_readings_are_signed_in_every_block_of_a_solve_or_backlog(is_solve_open, has_backlog):
    meters, recorder = (
        Mock(unsaved_count=1, has_backlog=has_backlog),
        Mock(height=0, is_solve_open=is_solve_open),
    )

    async def finalize_block():
        recorder.height += 1

    changed = Mock(wait=finalize_block)
    pacer = Pacer(Mock(), 10_000, Mock(), Mock(), meters, Mock(), recorder, Mock(), changed, AsyncMock())
    pacer._has_all_solves, pacer._handle_stall = lambda: recorder.height == 20, AsyncMock(return_value=None)
    asyncio.run(pacer.run())
    assert meters.advance.call_count == 20


@pytest.mark.parametrize(("metered_ms", "expected_ms"), [(363_000, None), (368_000, 428_300)])
def test_time_is_not_skipped_before_the_meters_have_reported_a_step(metered_ms, expected_ms):
    meters, clock, fleet = Mock(time_ms=metered_ms), Mock(get_time_ms=lambda: 368_300), AsyncMock()
    injector = Mock(_start_times_ms={}, _end_times_ms={}, _step_report_times_ms=[364_000, 368_000])
    injector._clock, injector.list_due_times_ms = clock, partial(Injector.list_due_times_ms, injector)
    pacer = Pacer(Mock(), 900_000, Mock(), fleet, meters, injector, Mock(), clock, Mock(), AsyncMock())
    asyncio.run(pacer._skip(428_300))
    assert fleet.set_time.await_args == (expected_ms and call(expected_ms))
    meters.advance.assert_called_once()
