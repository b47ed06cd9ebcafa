"""A gateway submits no reading until its time is confirmed, since it cannot be corrected afterwards."""

import asyncio
from types import SimpleNamespace

import pytest

from gridquorum.client import DistrictMonitor, Verifier
from gridquorum.client.monitor import _Sample
from gridquorum.health.clock import BootClock
from gridquorum.protocol.client_messages import LedgerStatus
from gridquorum.protocol.keys import SigningKey
from tests.client.test_reads import start_cluster
from tests.known_bugs import mark_known_bug
from tests.network.support import run_in_loop


@pytest.mark.parametrize(
    ("lags_ms", "expected_lag_ms"),
    [
        ((), None),
        ((0,), 0),
        ((300_000,), None),
        ((300_000, 300_000), 300_000),
        ((300_000, 900_000), None),
        ((300_000, 300_000, 300_000), 300_000),
        ((0, 300_000), None),
        ((0, 300_000, 300_000, 300_000), 300_000),
    ],
    ids=str,
)
@run_in_loop
async def test_time_needs_an_honest_validator_or_all_that_answer(
    monkeypatch, tmp_path, lags_ms, expected_lag_ms
):
    """`lags_ms` has the local clock's lag behind each validator that answers. The first is asked first."""
    clock, verifier = BootClock(), Verifier((await start_cluster()).genesis)
    monitor = DistrictMonitor(verifier, SigningKey(bytes(32)), clock, tmp_path / "clock")
    offset_ms = clock.get_time_ms() - clock.get_monotonic_ms()

    async def read_sample(reader, validator):
        return (
            _Sample(offset_ms + lags_ms[validator], 0.0, LedgerStatus()) if validator < len(lags_ms) else None
        )

    async def read_header(*arguments):
        pass

    monkeypatch.setattr(monitor, "_read_sample", read_sample)
    monkeypatch.setattr("gridquorum.client.Reader.read_header", read_header)
    monkeypatch.setattr("gridquorum.client.monitor.random.randrange", lambda size: 0)
    confirmation = asyncio.create_task(monitor.wait_for_confirmed_time())
    await asyncio.sleep(0)
    await monitor.poll_validators()
    await asyncio.sleep(0)
    assert confirmation.done() == (expected_lag_ms is not None)
    assert abs(monitor.get_time_ms() - clock.get_time_ms() - (expected_lag_ms or 0)) < 1000
    confirmation.cancel()


@pytest.mark.parametrize(
    ("reports", "expected_lead_ms"),
    [
        ([(-300_000, -300_000)] * 2 + [(0, 0)], 0),
        ([(300_000, 300_000)] * 2 + [(0, 0)], 0),
        ([(0, -300_000)] * 2 + [(300_000, 0)], 300_000),
        ([(0, 300_000)] * 4, 0),
    ],
    ids=["slow minority", "fast minority", "as wrong as the minority", "common step"],
)
@run_in_loop
async def test_client_leaves_its_clock_only_for_the_median_of_all_validators(
    tmp_path, reports, expected_lead_ms
):
    """`reports` has each answer's lead over the local clock, and the skew that its validator states."""
    clock, verifier = BootClock(), Verifier((await start_cluster()).genesis)
    monitor = DistrictMonitor(verifier, SigningKey(bytes(32)), clock, tmp_path / "clock")
    offset_ms = clock.get_time_ms() - clock.get_monotonic_ms()
    monitor._apply_samples(
        [_Sample(offset_ms + lead_ms, 0.0, LedgerStatus(), skew_ms) for lead_ms, skew_ms in reports]
    )
    assert abs(monitor.get_time_ms() - clock.get_time_ms() - expected_lead_ms) < 1000


def create_monitor(monkeypatch, genesis, validator_count, state_path):
    """Return a monitor that awaits a confirmation, and its clock's lead over the monotonic one."""
    clock, verifier = BootClock(), Verifier(genesis)
    max_faulty = (validator_count - 1) // 3
    quorum = (validator_count + max_faulty) // 2 + 1
    committee = SimpleNamespace(size=validator_count, max_faulty=max_faulty, quorum=quorum)
    monkeypatch.setattr(Verifier, "committee", committee, raising=False)
    monitor = DistrictMonitor(verifier, SigningKey(bytes(32)), clock, state_path)
    monitor._is_confirmation_awaited = True
    return monitor, clock.get_time_ms() - clock.get_monotonic_ms()


@pytest.mark.parametrize("error_ms", [-600_000, 600_000])
@pytest.mark.parametrize("validator_count", [4, 5, 6, 7, 10])
@run_in_loop
async def test_newly_wrong_minority_does_not_move_a_right_clock(
    monkeypatch, tmp_path, validator_count, error_ms
):
    """The wrong validators state no skew. If they are half of the answers, the others may follow them."""
    genesis = (await start_cluster()).genesis
    for wrong_count in range(1, (validator_count + 1) // 2):
        for right_count in range(validator_count - wrong_count + 1):
            for skew_ms in (0, -error_ms) if right_count <= wrong_count else (0,):
                monitor, offset_ms = create_monitor(monkeypatch, genesis, validator_count, tmp_path / "clock")
                monitor._apply_samples(
                    [_Sample(offset_ms + error_ms, 0.0, LedgerStatus())] * wrong_count
                    + [_Sample(offset_ms, 0.0, LedgerStatus(), skew_ms)] * right_count
                )
                lead_ms = monitor.get_time_ms() - monitor.get_monotonic_ms() - offset_ms
                assert abs(lead_ms) < 1000, (wrong_count, right_count, skew_ms)
                monkeypatch.undo()


@pytest.mark.parametrize(("agreeing_count", "is_confirmed"), [(2, False), (3, True)])
@run_in_loop
async def test_minority_does_not_correct_a_wrong_clock(monkeypatch, tmp_path, agreeing_count, is_confirmed):
    """Three of five validators answer, and `agreeing_count` of them agree."""
    monitor, offset_ms = create_monitor(monkeypatch, (await start_cluster()).genesis, 5, tmp_path / "clock")
    leads_ms = [300_000] * agreeing_count + [900_000] * (3 - agreeing_count)
    monitor._apply_samples([_Sample(offset_ms + lead_ms, 0.0, LedgerStatus()) for lead_ms in leads_ms])
    assert monitor._is_time_confirmed.is_set() == is_confirmed


@pytest.mark.parametrize("own_error_ms", [-1_800_000, -300_000, 1_800_000])
@pytest.mark.parametrize(("validator_count", "wrong_count"), [(5, 2), (7, 3), (9, 4)])
@run_in_loop
async def test_time_that_a_minority_has_imposed_on_the_ledger_is_not_confirmed(
    monkeypatch, tmp_path, validator_count, wrong_count, own_error_ms
):
    """A bare quorum has taken the time of its slow clocks, and the client's own clock has a third time."""
    genesis, slow_ms = (await start_cluster()).genesis, -600_000
    monitor, offset_ms = create_monitor(monkeypatch, genesis, validator_count, tmp_path / "clock")
    right_ms, right_count = offset_ms - own_error_ms, monitor.verifier.committee.quorum - wrong_count
    slow, right = _Sample(right_ms + slow_ms, 0.0, LedgerStatus()), _Sample(right_ms, 0.0, LedgerStatus())
    monitor._apply_samples([slow] * wrong_count + [right._replace(skew_ms=-slow_ms)] * right_count)
    assert not monitor._is_time_confirmed.is_set()

    monitor._apply_samples([slow._replace(skew_ms=slow_ms)] * wrong_count + [right] * (wrong_count + 1))
    assert monitor._is_time_confirmed.is_set()
    assert abs(monitor.get_time_ms() - monitor.get_monotonic_ms() - right_ms) < 1000


@pytest.mark.parametrize(
    ("errors_s", "own_error_s"), [((-600, 0, 0, 600), -60), ((-600, 0, 0, 600), 3), ((-600, -600, 0, 0), 3)]
)
@run_in_loop
async def test_four_of_five_validators_confirm_the_right_time(monkeypatch, tmp_path, errors_s, own_error_s):
    """It is the median whatever the fifth clock says, or the client's own clock has it too."""
    monitor, offset_ms = create_monitor(monkeypatch, (await start_cluster()).genesis, 5, tmp_path / "clock")
    right_ms = offset_ms - 1000 * own_error_s
    monitor._apply_samples(
        [_Sample(right_ms + 1000 * error_s, 0.0, LedgerStatus(), 1000 * error_s) for error_s in errors_s]
    )
    assert monitor._is_time_confirmed.is_set()
    assert abs(monitor.get_time_ms() - monitor.get_monotonic_ms() - right_ms) < 1000


@mark_known_bug("journal/bugs/bug-minority-clocks-redate-readings.md")
@run_in_loop
async def test_client_with_a_third_time_does_not_follow_the_slow_half_of_a_tie(monkeypatch, tmp_path):
    monitor, offset_ms = create_monitor(monkeypatch, (await start_cluster()).genesis, 5, tmp_path / "clock")
    slow = _Sample(offset_ms - 900_000, 0.0, LedgerStatus())
    monitor._apply_samples([slow] * 2 + [_Sample(offset_ms - 300_000, 0.0, LedgerStatus(), 600_000)] * 2)
    assert abs(monitor.get_time_ms() - monitor.get_monotonic_ms() - slow.offset_ms) > 1000
