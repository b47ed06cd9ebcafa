"""HTTP clients cannot pass their load on to the validators."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from itertools import islice

import pytest

from gridquorum.gateway.endpoints import MAX_PENDING_READ_COUNT, ROUTES
from gridquorum.gateway.schedule_cache import ScheduleCache
from gridquorum.gateway.throttle import Throttle
from tests.audit.ledgers import get_ledger
from tests.gateway.support import PrunedReader
from tests.network.support import run_in_loop


def test_latest_state_is_served_without_a_validator(site_api, monkeypatch):
    async def refuse_read():
        raise AssertionError("the gateway asked a validator")

    site_api.get_json("v1/statement"), site_api.get_json("v1/schedule")
    monkeypatch.setattr(site_api.follower.reader, "throttle", refuse_read)
    statuses = {path: site_api.request(path[1:])[0] for path in (*ROUTES, "/metrics") if path != "/v1/proof"}
    assert set(statuses.values()) == {200}
    assert site_api.request("v1/statement?count=1")[0] == 500


def test_reads_beyond_the_limit_are_refused_while_the_rest_wait(site_api, monkeypatch):
    is_released = threading.Event()

    async def block_read():
        while not is_released.is_set():
            await asyncio.sleep(0.01)

    monkeypatch.setattr(site_api.follower.reader, "throttle", block_read)
    with ThreadPoolExecutor(MAX_PENDING_READ_COUNT + 3) as pool:
        paths = ["v1/proof?query=header"] * (MAX_PENDING_READ_COUNT + 3)
        responses = as_completed([pool.submit(site_api.request, path) for path in paths])
        first_statuses = [future.result()[0] for future in islice(responses, 3)]
        plan_status = site_api.request("v1/plan")[0]
        is_released.set()
        assert (first_statuses, plan_status) == ([429] * 3, 200)
        assert [future.result()[0] for future in responses] == [200] * MAX_PENDING_READ_COUNT


@pytest.mark.parametrize(("is_solve_open", "expected_s"), [(False, 0.1), (True, 2.0)])
@run_in_loop
async def test_throttle_spaces_reads_more_widely_in_a_solve(monkeypatch, is_solve_open, expected_s):
    time_s = 0.0

    async def advance_time(delay_s):
        nonlocal time_s
        time_s += delay_s

    monkeypatch.setattr("gridquorum.gateway.throttle.sleep", advance_time)
    monkeypatch.setattr("gridquorum.gateway.throttle.monotonic", lambda: time_s)
    throttle = Throttle(lambda: is_solve_open)
    await asyncio.gather(*(throttle.wait_for_turn() for _ in range(11)))
    assert (time_s, throttle.read_count) == (pytest.approx(expected_s), 11)


@run_in_loop
async def test_all_rows_are_read_once_per_schedule_and_outlast_the_validators(ledger_directory):
    reader, cache = PrunedReader(ledger_directory), ScheduleCache()
    references = (stored.block.header.outcome.schedule for stored in get_ledger().blocks)
    first, second, *_ = {reference.solve: reference for reference in references if reference}.values()
    answers = await asyncio.gather(*(cache.load_latest(reader, first.height, first.solve) for _ in range(20)))
    assert len(reader.reads) == 1 and {answer.solve for answer in answers} == {first.solve}
    reader.first_height = second.height + 1
    answer = await cache.load_latest(reader, second.height, second.solve)
    assert (answer.height, answer.solve) == (first.height, first.solve)
