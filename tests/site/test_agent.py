import asyncio
import dataclasses
import datetime
import threading
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import structs
from numpy.testing import assert_array_equal

from gridquorum.client import SubmitResult, Verifier
from gridquorum.protocol.changes import AppliedChange, SiteExit
from gridquorum.protocol.encoding import decode, decode_vector32, encode
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Reason, Request, ScheduleRow, SiteCorrection
from gridquorum.protocol.payloads import Bid, Fallback, SolveRequest
from gridquorum.protocol.units import INTERVAL_MS, PRICE_SCALE
from gridquorum.site import specification as spec
from gridquorum.site.agent import SiteAgent
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import FileSolveStore, MemorySolveStore, SolveRecorder
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.records import Commitment
from gridquorum.site.problem import LocalProblem
from gridquorum.site.solver import sequence
from tests.client.fake_ledger import FIRST_INTERVAL, FakeCluster, FakeLedger, create_genesis, create_key
from tests.network.support import run_in_loop, wait_until
from tests.site.builders import create_controller, create_planner, list_set_points

SITE = 2
# Draws 100 kW below 0.2 per kWh, and nothing above.
LOAD = spec.CurtailableLoad("electricity", 1.0, 100, 0.0, 0.2)


class FixedClock:
    def get_time_ms(self):
        return 5000


@pytest.fixture
def ledger():
    return FakeLedger(create_genesis([1] * 4))


def create_core(ledger, store=None, devices=(LOAD,), start=FIRST_INTERVAL):
    planner = create_planner(*devices, start=start)
    store = store or MemorySolveStore()
    return AgentCore(
        ledger.genesis, SITE, create_key("site", SITE), create_controller(planner), store, FixedClock()
    )


def open_round(ledger):
    return ledger.open_round(), decode(ledger.requests.leaves[SITE], Request)


def publish_row(ledger, binding_interval=None):
    ledger.publish()
    return confirm_schedule(ledger, binding_interval or ledger.first_interval), decode(
        ledger.schedule.leaves[1 + SITE], ScheduleRow
    )


def confirm_schedule(ledger, binding_interval):
    ledger.schedule_reference = structs.replace(ledger.schedule_reference, binding_interval=binding_interval)
    return ledger.finalize()


def report_outage(core, device):
    time = datetime.datetime.fromtimestamp(5, datetime.UTC)
    core.controller.apply_measurement("test", Measurement(device, time, in_service=False), 5000)


def get_electricity_w(entry):
    return decode_vector32(entry.payload.power_w)[0]


def get_draw_kw(core, interval=FIRST_INTERVAL):
    return list_set_points(core.planner, interval)[0].draw_kw[0]


def test_bid_is_the_signed_proximal_step_and_each_round_is_answered_once(ledger):
    core = create_core(ledger)
    ledger.reference_w, ledger.step_w, ledger.price = 20_000, 2**17, 0.2 - 10_000 / 2**17
    first, second = open_round(ledger), open_round(ledger)
    [entry] = core.answer_request(*second)
    assert (entry.payload.site, entry.payload.solve, entry.payload.round) == (SITE, 1, 2)
    assert entry.is_signature_valid(ledger.genesis.fingerprint)
    assert_array_equal(get_electricity_w(entry), 30_000)
    assert core.answer_request(*second) == core.answer_request(*first) == []


def test_no_bid_is_signed_if_every_attempt_of_the_solver_fails(ledger, monkeypatch):
    core = create_core(ledger)
    with monkeypatch.context() as patch:
        patch.setattr(sequence, "solve_from_start", lambda *arguments: None)
        assert core.answer_request(*open_round(ledger)) == []
    ledger.price = 0.1
    [entry] = core.answer_request(*open_round(ledger))
    assert get_electricity_w(entry).min() > 0


def test_fallback_is_the_self_schedule_if_the_solver_fails_at_the_last_prices(monkeypatch):
    def fail_once(*arguments):
        attempts.append(arguments)
        return solve_from_start(*arguments) if len(attempts) > 3 else None

    planner, attempts, solve_from_start = create_planner(LOAD), [], sequence.solve_from_start
    expected_w = planner.compute_fallback(planner.first_interval)
    planner.record_prices(planner.first_interval, 0 * expected_w, np.full_like(expected_w, PRICE_SCALE))
    assert not np.array_equal(planner.compute_fallback(planner.first_interval), expected_w)
    monkeypatch.setattr(sequence, "solve_from_start", fail_once)
    assert_array_equal(planner.compute_fallback(planner.first_interval), expected_w)


def replace_view(header, view):
    outcome = structs.replace(
        header.outcome, open_solve=structs.replace(header.outcome.open_solve, view=view)
    )
    return structs.replace(header, outcome_bytes=encode(outcome))


def test_round_of_an_abandoned_block_is_answered_again_and_that_plan_is_adopted(ledger):
    core = create_core(ledger)
    core.answer_request(*open_round(ledger))
    ledger.price = 0.3
    header, request = open_round(ledger)
    [abandoned] = core.answer_request(early := replace_view(header, 7), request)
    ledger.round, ledger.price = 1, 0.1
    header, request = open_round(ledger)
    [entry] = core.answer_request(final := replace_view(header, 4096), request)
    assert [(bid.payload.round, bid.payload.view) for bid in (abandoned, entry)] == [(2, 7), (2, 4096)]
    assert entry.payload.power_w != abandoned.payload.power_w
    assert core.answer_request(early, request) == core.answer_request(final, request) == []
    ledger.pending.append(entry)
    core.adopt_row(*publish_row(ledger))
    assert get_draw_kw(core) == pytest.approx(100, abs=0.01)


def test_restarted_agent_signs_nothing_more_in_that_solve(ledger, tmp_path):
    core = create_core(ledger, FileSolveStore.create(tmp_path / "solve"))
    assert len(core.answer_request(*open_round(ledger))) == 1
    core = create_core(ledger, FileSolveStore(tmp_path / "solve"))
    assert core.answer_request(*open_round(ledger)) == []
    core.adopt_row(*publish_row(ledger))
    assert [entry.payload.solve for entry in core.answer_request(*open_round(ledger))] == [2]


def test_solve_file_survives_a_torn_write_and_is_never_reset(tmp_path):
    path = tmp_path / "solve"
    with pytest.raises(InputError, match="missing"):
        FileSolveStore(path)
    store = FileSolveStore.create(path)
    assert store.read_solve() is None
    for solve in (0, 300, 70_000):
        before, previous_solve = path.read_bytes(), store.read_solve()
        store.write_solve(solve)
        after = path.read_bytes()
        assert FileSolveStore(path).read_solve() == solve
        changed = [index for index in range(len(after)) if before[index] != after[index]]
        for index in changed:
            (tmp_path / "torn").write_bytes(after[:index] + before[index:])
            assert FileSolveStore(tmp_path / "torn").read_solve() == previous_solve
    with pytest.raises(FileExistsError):
        FileSolveStore.create(path)
    path.write_bytes(bytes(8192))
    with pytest.raises(InputError, match="corrupt"):
        FileSolveStore(path)


def test_inputs_are_frozen_until_the_next_solve(ledger):
    core = create_core(ledger, devices=[spec.Pv(1.0, 30)])
    core.answer_request(*open_round(ledger))
    report_outage(core, "pv")
    assert_array_equal(get_electricity_w(*core.answer_request(*open_round(ledger))), -30_000)
    core.adopt_row(*publish_row(ledger))
    assert_array_equal(get_electricity_w(*core.answer_request(*open_round(ledger))), 0)


def test_vector_that_fails_the_convexity_check_is_not_signed(ledger, monkeypatch):
    core = create_core(ledger)
    ledger.step_w = 2**17
    for _ in range(30):
        ledger.pending += core.answer_request(*open_round(ledger))
        assert len(ledger.pending) == 1
    solve_step = LocalProblem.solve_step

    def solve_inaccurately(*arguments):
        plan = solve_step(*arguments)
        return dataclasses.replace(plan, power_w=plan.power_w + np.int32(1000))

    with monkeypatch.context() as patch:
        patch.setattr(LocalProblem, "solve_step", solve_inaccurately)
        assert core.answer_request(*open_round(ledger)) == []
    assert len(core.answer_request(*open_round(ledger))) == 1


def test_published_round_is_adopted_and_not_the_latest_one(ledger, monkeypatch):
    core = create_core(ledger)
    monkeypatch.delattr(LocalProblem, "find_nearest_plan")
    ledger.step_w, ledger.price = 2**17, 0.2 - 10_000 / 2**17
    ledger.pending += core.answer_request(*open_round(ledger))
    ledger.reference_w = 50_000
    for _ in range(40):
        core.answer_request(*open_round(ledger))
    core.adopt_row(*publish_row(ledger))
    assert get_draw_kw(core) == pytest.approx(10, abs=1e-3)


@pytest.mark.parametrize("start", [FIRST_INTERVAL, FIRST_INTERVAL + 3])
def test_held_site_adopts_the_nearest_plan_before_it_answers_again(ledger, start):
    core = create_core(ledger, start=start)
    ledger.open_round()
    row = publish_row(ledger)
    ledger.first_interval = start
    request = open_round(ledger)
    assert core.answer_request(*request) == []
    core.adopt_row(*row)
    assert get_draw_kw(core, start) == pytest.approx(2, abs=1e-3)
    assert len(core.answer_request(*request)) == 1


def test_grid_connection_keeps_its_row_only_where_the_target_is_shifted(ledger):
    core = create_core(ledger, devices=[spec.Grid(500, 500, 0.1, 0.1)])
    ledger.reference_w = -40_000
    ledger.pending += core.answer_request(*open_round(ledger))
    core.adopt_row(*publish_row(ledger))
    ledger.reference_w, ledger.first_interval = -50_000, FIRST_INTERVAL + 1
    ledger.shift_w[0, [0, 1, 95]] = -1000
    [entry] = core.answer_request(*open_round(ledger))
    assert get_electricity_w(entry) == pytest.approx([-40_000] * 2 + [-50_000] * 94, abs=1)


def test_fallback_is_replaced_only_after_a_material_change(ledger):
    core = create_core(ledger, devices=[spec.FixedLoad("electricity", 1.0, 100)])
    first = core.update_fallback()
    assert_array_equal(get_electricity_w(first), 100_000)
    for _ in range(6):
        ledger.pending += core.answer_request(*open_round(ledger))
        core.adopt_row(*publish_row(ledger))
        assert core.update_fallback() is None
        ledger.first_interval += 1
    report_outage(core, "fixed_load")
    request, second = core.request_solve(ledger.finalize()), core.update_fallback()
    assert_array_equal(get_electricity_w(second), 0)
    assert [entry.payload.sequence for entry in (first, request, second)] == [5000, 5001, 5002]


@run_in_loop
async def test_agent_bids_reports_its_row_and_then_adopts_it(tmp_path):
    cluster = await FakeCluster.start()
    ledger, events = cluster.ledger, []
    core = create_core(ledger, FileSolveStore.create(tmp_path / "solve"))
    agent = SiteAgent(
        core,
        Verifier(cluster.genesis),
        on_row=lambda verified: events.append((verified.row.round, core.row)),
        on_adoption=lambda _: events.append(get_draw_kw(core)),
    )
    agent.submit_entry(core.sign_payload(SolveRequest(SITE, 1)))
    for advance_ledger in (ledger.finalize, ledger.open_round, ledger.open_round, ledger.publish):
        await wait_until(lambda: ledger.pending and cluster.get_subscription_count() == 2)
        advance_ledger()
        cluster.announce()
    await wait_until(lambda: events)
    confirm_schedule(ledger, FIRST_INTERVAL)
    cluster.announce()
    await wait_until(lambda: len(events) == 2)
    assert events == [(2, None), pytest.approx(100, abs=0.01)]
    payloads = [entry.payload for finalized in ledger.blocks.values() for entry in finalized.block.entries]
    assert list(map(type, payloads)) == [SolveRequest, Fallback, Bid, Bid]
    assert FileSolveStore(tmp_path / "solve").read_solve() == 1


@run_in_loop
async def test_agents_that_share_a_store_all_wait_for_its_one_sync():
    is_disk_ready, written = threading.Event(), []

    class SlowStore(MemorySolveStore):
        def write_solve(self, solve):
            is_disk_ready.wait(10)
            written.append(solve)
            super().write_solve(solve)

    cluster, store, bids = await FakeCluster.start(), SlowStore(), []
    cluster.ledger.open_round()
    recorder, verifier = SolveRecorder(store), Verifier(cluster.genesis)
    agents = [SiteAgent(create_core(cluster.ledger, store), verifier, recorder=recorder) for _ in range(2)]
    for agent in agents:
        agent.client.submit_bid = bids.append
    await wait_until(lambda: all(agent.client.request for agent in agents))
    await asyncio.sleep(0.02)
    assert bids == []
    is_disk_ready.set()
    await wait_until(lambda: len(bids) == 2)
    assert written == [1]


@run_in_loop
async def test_failed_sync_is_reported_and_no_bid_is_signed():
    class FullStore(MemorySolveStore):
        def write_solve(self, solve):
            raise OSError("disk full")

    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context["exception"]))
    cluster = await FakeCluster.start()
    cluster.ledger.open_round()
    agent = SiteAgent(create_core(cluster.ledger, FullStore()), Verifier(cluster.genesis))
    await wait_until(lambda: errors)
    request = open_round(cluster.ledger)
    cluster.announce()
    await wait_until(lambda: agent.client.height == 2)
    with pytest.raises(OSError, match="disk full"):
        agent.core.answer_request(*request)
    assert [str(error) for error in errors] == ["disk full"]
    assert {type(entry.payload) for item in cluster.validators for entry in item.entries} <= {Fallback}


@pytest.mark.parametrize("is_row_late", [False, True])
def test_schedule_does_not_bind_intervals_that_began_before_its_finality_or_arrival(
    ledger, monkeypatch, is_row_late
):
    core = create_core(ledger)
    ledger.reference_w, ledger.step_w, ledger.price = 20_000, 2**17, 0.2 - 10_000 / 2**17
    ledger.pending += core.answer_request(*open_round(ledger))
    if is_row_late:
        monkeypatch.setattr(FixedClock, "get_time_ms", lambda _: (FIRST_INTERVAL + 2) * INTERVAL_MS + 5)
    core.adopt_row(*publish_row(ledger, FIRST_INTERVAL + 2 * (not is_row_late)))
    draws_kw = [get_draw_kw(core, FIRST_INTERVAL + offset) for offset in range(4)]
    assert draws_kw == pytest.approx([100, 100, 30, 30], abs=0.01)


def test_site_without_a_row_asks_for_a_solve_once_the_schedule_binds(ledger):
    core, requests = create_core(ledger), []
    ledger.open_round()
    for header in (ledger.publish(), confirm_schedule(ledger, FIRST_INTERVAL)):
        context = structs.replace(header.context, time_ms=FIRST_INTERVAL * INTERVAL_MS)
        requests.append(core.request_solve(SimpleNamespace(outcome=header.outcome, context=context)))
    assert [entry is not None for entry in requests] == [False, True]


def test_held_site_asks_once_per_schedule_with_a_spacing_that_doubles_until_it_is_heard(ledger, monkeypatch):
    core, times_s = create_core(ledger), []
    for time_s in range(0, 200, 5):
        monkeypatch.setattr(FixedClock, "get_time_ms", lambda _, time_s=time_s: 1000 * time_s)
        if time_s % 10 == 0:
            request = open_round(ledger)
            ledger.pending += core.answer_request(*request) if time_s == 170 else []
            header, row = publish_row(ledger)
            core.adopt_row(header, row)
        context = structs.replace(header.context, time_ms=FIRST_INTERVAL * INTERVAL_MS)
        if core.request_solve(SimpleNamespace(outcome=header.outcome, context=context)):
            times_s.append(time_s)
    assert times_s == [0, 10, 20, 40, 80, 160, 180, 190]


def test_change_is_still_announced_after_a_correction_has_used_it(ledger):
    """The site was cut off at the change, and a correction may plan only one interval."""
    core = create_core(ledger)
    ledger.pending += core.answer_request(*open_round(ledger))
    core.adopt_row(*publish_row(ledger))
    core.controller.set_forecast(core.planner.forecast, is_material=True)
    header, request = open_round(ledger)
    correction = SiteCorrection(FIRST_INTERVAL * INTERVAL_MS + 60_000, (0, 0), is_single_interval=True)
    assert core.answer_request(header, structs.replace(request, correction=correction))
    assert isinstance(core.request_solve(header).payload, SolveRequest)


@run_in_loop
async def test_agent_skips_an_old_row_and_adopts_a_new_one_only_once_it_binds():
    cluster = await FakeCluster.start()
    ledger, adopted = cluster.ledger, []
    ledger.open_round()
    ledger.publish()
    confirm_schedule(ledger, FIRST_INTERVAL)
    core = create_core(ledger)
    core.controller.record.commitments = [Commitment(4, 1, FIRST_INTERVAL, FIRST_INTERVAL, bytes(768))]
    agent = SiteAgent(core, Verifier(cluster.genesis), on_adoption=adopted.append)
    await wait_until(lambda: agent.client.row and cluster.get_subscription_count() == 2)
    ledger.open_round()
    ledger.publish()
    cluster.announce()
    await wait_until(lambda: agent.client.row.header.context.height == 5)
    await asyncio.sleep(0.02)
    assert adopted == []
    confirm_schedule(ledger, FIRST_INTERVAL + 1)
    cluster.announce()
    await wait_until(lambda: adopted)
    assert [get_draw_kw(core, FIRST_INTERVAL + offset) for offset in (0, 1)] == pytest.approx(
        [100, 2], abs=0.01
    )
    agent.close()


def test_agent_with_an_old_store_skips_a_solve_in_which_the_ledger_has_its_bid(ledger):
    ledger.pending += create_core(ledger).answer_request(*open_round(ledger))
    core = create_core(ledger)
    assert [core.answer_request(*open_round(ledger)) for _ in range(2)] == [[], []]
    core.adopt_row(*publish_row(ledger))
    assert len(core.answer_request(*open_round(ledger))) == 1


@run_in_loop
async def test_agent_that_may_have_signed_skips_the_rounds_that_may_be_open_at_its_start():
    cluster, bids = await FakeCluster.start(), []
    cluster.ledger.open_round()
    publish_row(cluster.ledger)
    cluster.ledger.open_round()
    core = create_core(cluster.ledger)
    agent = SiteAgent(core, Verifier(cluster.genesis), may_have_signed=True)
    agent.client.submit_bid = bids.append
    await wait_until(lambda: agent.client.request and core.row and core.is_solve_recorded(2))
    for _ in range(2):
        await asyncio.sleep(0.02)
        height = cluster.ledger.open_round().context.height
        cluster.announce()
        await wait_until(lambda height=height: agent.client.height == height)
    await wait_until(lambda: bids)
    assert [entry.payload.round for entry in bids] == [3]
    agent.close()


@run_in_loop
async def test_agent_signs_only_its_latest_entry_again_if_the_ledger_has_a_higher_number():
    cluster = await FakeCluster.start()
    agent = SiteAgent(core := create_core(cluster.ledger), Verifier(cluster.genesis))
    entries, results, next_sequence = [], [], 1 << 50

    def submit(entry):
        entries.append(entry)
        results.append(asyncio.get_running_loop().create_future())
        return results[-1]

    agent.client.submit = submit
    await wait_until(lambda: entries)
    latest = structs.replace(entries[0].payload, sequence=core.take_sequence(), first_interval=7)
    agent.submit_entry(core.sign_payload(latest))
    for result in results:
        result.set_result(SubmitResult(1, 0, Reason.REPLAY, next_sequence))
    await wait_until(lambda: len(entries) > 2)
    assert [entry.payload for entry in entries[2:]] == [structs.replace(latest, sequence=next_sequence + 1)]
    assert core.take_sequence() == next_sequence + 2


def test_mask_begins_when_the_district_has_grown(ledger):
    core, factors = create_core(ledger), []
    for site_count in (99, 100, 99):
        header, request = open_round(ledger)
        outcome = structs.replace(header.outcome, site_count=site_count)
        core.answer_request(SimpleNamespace(outcome=outcome, context=header.context), request)
        core.adopt_row(*publish_row(ledger))
        factors.append(core.planner.demand_cost_factor)
    assert factors[0] == 1 != factors[1] == factors[2]


def test_outage_is_announced_after_a_request_that_no_solve_has_answered(ledger):
    core = create_core(ledger, devices=[spec.FixedLoad("electricity", 1.0, 100)])
    ledger.pending += core.answer_request(*open_round(ledger))
    core.adopt_row(*publish_row(ledger))
    core.controller.set_forecast(core.planner.forecast, is_material=True)
    assert not core.request_solve(ledger.finalize()).payload.is_urgent
    report_outage(core, "fixed_load")
    assert core.request_solve(ledger.finalize()).payload.is_urgent
    assert core.request_solve(ledger.finalize()) is None


def test_site_that_has_left_signs_no_bid(ledger):
    core = create_core(ledger)
    assert core.answer_request(*open_round(ledger))
    core.record_members(Members(ledger.genesis, [AppliedChange(1, 5000, SiteExit(SITE))]))
    assert core.answer_request(*open_round(ledger)) == []
