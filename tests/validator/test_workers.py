"""Real validators with worker threads, which only a large district has by default."""

import errno
import os
import signal
import sys
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from gridquorum.network.relay_processes import listener
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.storage import disk
from gridquorum.storage.errors import StorageError
from gridquorum.validator.hosting import process, workers
from tests.district.support import read_process_state
from tests.fixtures.district import RunningDistrict
from tests.fixtures.generate import FOUNDER_NAMES, found_district
from tests.network.support import run_in_loop, wait_until


@pytest.fixture
def district(tmp_path, monkeypatch):
    """Validator `i` has `i` workers, and as many relay processes."""
    worker_counts = iter(range(len(FOUNDER_NAMES)))
    monkeypatch.setattr(process, "choose_worker_count", lambda *_: next(worker_counts))
    monkeypatch.setattr(sys, "setswitchinterval", lambda _: None)
    return RunningDistrict(tmp_path, (found_district(tmp_path).first_interval - 1) * INTERVAL_MS)


async def publish_first_schedule(district):
    for name in FOUNDER_NAMES:
        district.start_validator(name)
    district.start_site("grid")
    district.start_site("cold-store")
    await district.wait_for_bids(2)


@run_in_loop
async def test_ledger_is_the_same_for_any_number_of_workers(district):
    async with district:
        await publish_first_schedule(district)
        district.clock.set_time((district.clock.get_time_ms() // INTERVAL_MS + 1) * INTERVAL_MS)
        height = (await district.wait_for_bids(2)).height
        stores = [validator.node.store for validator in district.validators.values()]
        await district.wait_until(lambda: all(store.height >= height for store in stores))
        assert len({store.read_header(height).digest for store in stores}) == 1


@run_in_loop
async def test_failed_sync_on_a_thread_stops_the_validator_before_its_vote(district, monkeypatch):
    sync_data = disk._sync_data

    def fail_on_job_thread(descriptor):
        if threading.current_thread().name.startswith("job"):
            raise OSError(errno.EIO, "Input/output error")
        sync_data(descriptor)

    monkeypatch.setattr(disk, "_sync_data", fail_on_job_thread)
    with pytest.raises(ExceptionGroup) as caught:
        async with district:
            await publish_first_schedule(district)
    assert caught.group_contains(StorageError, match="cannot sync")
    for validator in district.validators.values():
        assert not any(validator.node.simplex.tally.get_latest_votes(signer) for signer in (1, 2, 3))


@pytest.mark.parametrize(
    ("site_count", "core_count", "host_count", "expected_count"),
    [(400, 4, 31, 0), (40_000, 4, 31, 3), (40_000, 32, 31, 7), (4000, 32, 1, 0), (4000, 8, 16, 3)],
)
def test_only_a_large_district_with_idle_cores_has_workers(
    monkeypatch, site_count, core_count, host_count, expected_count
):
    monkeypatch.setattr(workers, "count_cores", lambda: core_count)
    committee = SimpleNamespace(cards=[SimpleNamespace(host=index % host_count) for index in range(31)])
    assert workers.choose_worker_count(site_count, committee, 0) == expected_count


@pytest.mark.district
@run_in_loop
async def test_sites_bid_again_after_all_relay_processes_were_killed(district):
    async with district:
        await publish_first_schedule(district)
        validators = list(district.validators.values())
        pids = {pid for validator in validators for pid in validator.list_relay_pids()}
        assert len(pids) == 1 + 2 + 3
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        # Only validator 0 holds its clients itself.
        validators[0].client_links.authorize = lambda _: None
        validators[0].client_links.close_connections()

        district.clock.set_time((district.clock.get_time_ms() // INTERVAL_MS + 1) * INTERVAL_MS)
        await district.wait_for_bids(2)
        new_pids = {pid for validator in validators for pid in validator.list_relay_pids()}
        assert len(new_pids - pids) == len(pids)
    assert not any(map(read_process_state, pids | new_pids))


@run_in_loop
async def test_validator_reports_a_relay_process_that_cannot_start_and_goes_on(district, monkeypatch):
    monkeypatch.setattr(listener, "RelayProcess", Mock(side_effect=OSError(errno.ENOMEM, "no memory")))
    async with district:
        for name in FOUNDER_NAMES:
            district.start_validator(name)
        validator = list(district.validators.values())[1]
        await wait_until(lambda: "relay_process" in [item.code for item in validator.list_problems()])
        await wait_until(lambda: validator.get_status().connected_peer_count == len(FOUNDER_NAMES) - 1)
