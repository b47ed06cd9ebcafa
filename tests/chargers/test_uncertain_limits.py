"""After a restart, the agent does not know which of a charger's limits is in force."""

import asyncio
import itertools

import pytest

from gridquorum.config.times import format_time
from tests.chargers.test_closed_loop import FLEET_KW, NAMES, Loop
from tests.known_bugs import mark_known_bug


async def start_loop(directory):
    loop = Loop(directory / "transactions.json", 0)
    for connector in loop.depot.connectors.values():
        await loop.depot.start_transaction(connector, "truck", 0, format_time(loop.time_ms))
    return loop


def apply_limits(loop, targets_kw):
    """Return the highest sum of the limits while chargers accept theirs in a random order."""
    sums_kw = []
    for name in itertools.chain(*(loop.random.sample(NAMES, len(NAMES)) for _ in range(3))):
        loop.depot.grant_limits(targets_kw, FLEET_KW)
        loop.apply_limit(name)
        sums_kw.append(loop.sum_limits_kw(loop.time_ms))
    return max(sums_kw)


def draw_targets(generator):
    return dict(zip(NAMES, generator.sample([100, 60, 20, 0, 0], len(NAMES)), strict=True))


@pytest.mark.parametrize("down_ms", [1000, 400_000])
def test_restarted_agent_raises_no_limit_before_the_others_have_yielded(tmp_path, down_ms):
    async def run():
        loop = await start_loop(tmp_path)
        for _ in range(30):
            targets_kw = draw_targets(loop.random)
            assert apply_limits(loop, targets_kw) <= FLEET_KW + 0.01
            assert {name: loop.get_limit_kw(name, loop.time_ms) for name in NAMES} == targets_kw
            await loop.depot.save_sessions()
            loop.time_ms += down_ms
            loop.start_agent()

    asyncio.run(run())


@mark_known_bug("journal/bugs/bug-restart-revives-expired-limit.md")
def test_restarted_agent_leaves_room_for_a_limit_that_rose_after_the_last_save(tmp_path):
    async def run():
        loop, targets_kw = await start_loop(tmp_path), dict.fromkeys(NAMES, 36)
        apply_limits(loop, targets_kw)
        await loop.depot.save_sessions()
        apply_limits(loop, dict(zip(NAMES, [100, 80, 0, 0, 0], strict=True)))
        loop.start_agent()
        loop.depot.grant_limits(targets_kw, FLEET_KW)
        loop.apply_limit("c")
        assert loop.sum_limits_kw(loop.time_ms) <= FLEET_KW + 0.01

    asyncio.run(run())
