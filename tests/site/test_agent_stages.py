"""An agent in a solve's stages, with the site's devices or with its own optimizer."""

import textwrap
from contextlib import closing

import numpy as np
import pytest
from msgspec import structs

from gridquorum.protocol.errors import ServiceError
from gridquorum.protocol.stages import CommitmentStage, StageKind
from gridquorum.protocol.units import VECTOR_SHAPE
from gridquorum.site import specification as spec
from gridquorum.site.agent import PlanPendingError
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.live.optimizer import OptimizerPlanner
from gridquorum.site.live.optimizer_process import OptimizerProcess
from tests.client.fake_ledger import FIRST_INTERVAL, FakeLedger, create_genesis, create_key
from tests.site.builders import create_controller, create_planner
from tests.site.plant_sites import FIRM, STAGES, create_repair
from tests.site.test_agent import SITE, FixedClock, create_core, get_electricity_w, open_round

# At the ledger's price and reference, its relaxed answer is 30 kW.
ENGINE = spec.Generator("electricity", 100, 0.1, min_on_kw=40)


@pytest.fixture
def ledger():
    ledger = FakeLedger(create_genesis([1] * 4))
    ledger.price, ledger.reference_w = 0.1, -30_000
    return ledger


def open_stage(ledger, stage):
    header, request = open_round(ledger)
    return header, structs.replace(request, stage=stage, terms_round=ledger.round)


def list_answers(core, ledger, stages):
    entries = [entry for stage in stages for entry in core.answer_request(*open_stage(ledger, stage))]
    return [(round(np.mean(get_electricity_w(entry)) / 1000), entry.payload.is_relaxed) for entry in entries]


def create_optimizer_core(ledger, optimizer):
    site = create_planner(start=FIRST_INTERVAL)
    controller = create_controller(
        OptimizerPlanner(site.specification, site.forecast, FIRST_INTERVAL, optimizer)
    )
    return AgentCore(
        ledger.genesis, SITE, create_key("site", SITE), controller, MemorySolveStore(), FixedClock()
    )


def test_bid_is_relaxed_until_its_wave_and_no_request_gets_a_second_vector(ledger):
    core = create_core(ledger, store := MemorySolveStore(), (ENGINE,))
    late_wave = CommitmentStage(2, StageKind.WAVE, threshold_w=11_000)
    assert list_answers(core, ledger, [None, late_wave]) == [(-30, True)] * 2
    header, request = open_stage(ledger, CommitmentStage(3, StageKind.WAVE, threshold_w=9_000))
    (entry,) = core.answer_request(header, request)
    assert (get_electricity_w(entry) == -40_000).all() and not entry.payload.is_relaxed
    for agent in (core, create_core(ledger, store, (ENGINE,))):
        assert agent.answer_request(header, request) == []
        assert agent.answer_request(header, structs.replace(request, stage=FIRM)) == []


def test_site_that_has_missed_the_waves_commits_in_the_firm_stage(ledger):
    assert list_answers(create_core(ledger, devices=(ENGINE,)), ledger, [FIRM]) == [(-40, False)]


def test_documented_optimizer_commits_in_its_own_process(ledger, tmp_path, pytestconfig):
    guide = (pytestconfig.rootpath / "docs" / "commitment.md").read_text()
    (tmp_path / "engine.py").write_text(textwrap.dedent(guide.split("```python\n")[1].split("```")[0]))
    with closing(OptimizerProcess()) as process:
        core = create_optimizer_core(ledger, process.load_optimizer(tmp_path / "site.toml", "engine:Engine"))
        late_wave = CommitmentStage(2, StageKind.WAVE, threshold_w=11_000)
        repairs = [create_repair(10, max_supply_kw=20), create_repair(11, max_draw_kw=-10)]
        relax = CommitmentStage(12, StageKind.RELAX)
        answers = list_answers(core, ledger, [None, late_wave, FIRM, *repairs, relax])
    assert answers == [(-30, True), (-30, True), (-40, False), (0, False), (-40, False), (-30, True)]


class RecordingOptimizer:
    def __init__(self, is_relaxed=False, pending_count=0):
        self.is_relaxed, self.pending_count, self.solve_count, self.stages = is_relaxed, pending_count, 0, []

    def start_solve(self, first_interval, lower_kw, upper_kw):
        self.solve_count += 1
        return lambda *_: np.zeros(VECTOR_SHAPE)

    def start_stage(self, stage):
        self.stages.append(stage)
        if len(self.stages) <= self.pending_count:
            raise PlanPendingError
        return self.is_relaxed


def test_optimizer_is_told_which_commitments_each_stage_starts_from(ledger):
    core = create_optimizer_core(ledger, optimizer := RecordingOptimizer())
    relax, wave, firm = STAGES
    list_answers(core, ledger, [None, relax, wave, wave, firm, CommitmentStage(12, StageKind.RELAX)])
    assert [(item.kind, item.number, item.previous_number) for item in optimizer.stages] == [
        ("keep", 0, None),
        ("relax", 1, None),
        ("wave", 2, 1),
        ("wave", 2, 2),
        ("firm", 3, 2),
        ("relax", 4, None),
    ]
    assert [item.threshold_kw for item in optimizer.stages[2:4]] == [0, np.inf]


def test_slow_commitment_is_awaited_across_rounds_without_a_new_start(ledger):
    core = create_optimizer_core(ledger, optimizer := RecordingOptimizer(pending_count=1))
    with pytest.raises(PlanPendingError):
        core.answer_request(*open_stage(ledger, FIRM))
    header, request = open_round(ledger)
    assert core.answer_request(header, structs.replace(request, stage=FIRM))
    assert optimizer.solve_count == 1 and optimizer.stages[0] is optimizer.stages[1]


def test_optimizer_that_stays_relaxed_in_the_firm_stage_signs_nothing(ledger):
    core = create_optimizer_core(ledger, RecordingOptimizer(is_relaxed=True))
    with pytest.raises(ServiceError, match="it must commit"):
        core.answer_request(*open_stage(ledger, FIRM))
