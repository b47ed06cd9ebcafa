"""When the launcher skips time."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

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
