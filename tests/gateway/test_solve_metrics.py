"""What the API and the metrics report of a plan without a certificate, and of a revised solve."""

from msgspec.structs import replace

from gridquorum.config.client_config import Credentials
from gridquorum.gateway.follower import Follower
from gridquorum.gateway.metrics import Metrics
from gridquorum.gateway.solve_views import describe_solves
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.outcome import Revision, SolveFailure
from tests.audit.ledgers import get_ledger
from tests.gateway.support import PrunedReader


def test_provisional_plan_and_revisions_are_reported(ledger_directory):
    ledger = get_ledger()
    follower = Follower(
        Credentials(ledger.genesis, ledger.district.keys.auditor), PrunedReader(ledger_directory)
    )
    get_value = Metrics(follower).registry.get_sample_value
    headers = [item.block.header for item in ledger.blocks if item.block.header.outcome.solve_end]
    for header, is_certified, revisions in zip(
        headers, (True, False), ((), (Revision.RAMPS, Revision.LIMIT)), strict=False
    ):
        outcome = replace(
            header.outcome,
            solve_end=replace(
                header.outcome.solve_end,
                revisions=revisions,
                shortage=None if is_certified else SolveFailure(0, 0, 12_000),
            ),
            schedule=replace(header.outcome.schedule, is_certified=is_certified),
        )
        changed = replace(header, outcome_bytes=encode(outcome))
        follower.on_header(changed, follower.timeline.add_header(changed))
        assert get_value("gridquorum_schedule_certified") == is_certified
        assert get_value("gridquorum_provisional_plans_total") == (not is_certified)
    counts = [
        get_value("gridquorum_solve_revisions_total", {"kind": kind}) for kind in ("ramps", "limit", "shift")
    ]
    assert counts == [1, 1, 0]
    solves = describe_solves(follower.members, follower.timeline, 2).solves
    assert [(item.is_certified, item.revisions) for item in solves] == [
        (False, ["ramps", "limit"]),
        (True, []),
    ]
    assert (solves[0].shortage.imbalance_kw, solves[1].shortage) == (12, None)
