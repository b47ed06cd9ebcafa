"""A share of the seeds, and the evidence that the checks can fail."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from gridquorum.protocol.errors import SafetyError, VerificationError
from tests.simulator import faults
from tests.simulator.adversaries.abandoner import Abandoner
from tests.simulator.adversaries.censor import Censor
from tests.simulator.adversaries.equivocator import Equivocator
from tests.simulator.adversaries.flooder import Flooder
from tests.simulator.adversaries.forger import Forger
from tests.simulator.adversaries.invalid_proposer import InvalidProposer
from tests.simulator.adversaries.lying_peer import LyingPeer
from tests.simulator.adversaries.twin import Twin
from tests.simulator.checkers import CheckError
from tests.simulator.disk_faults import roll_back_disk, wipe_disk
from tests.simulator.planted_bugs import PLANTED_BUGS
from tests.simulator.run import ADVERSARIES, MIN_VIEW_COUNT, run_seed

MAX_SEARCHED_SEED_COUNT = 100
LYING_PEER = {
    "adversaries": {1: [LyingPeer]},
    "faults": [faults.crash_host],
    "checkpoint_block_count": 2,
    "term_length": 4096,
}
ABANDONER = {"adversaries": {0: [Abandoner]}, "faults": [faults.delay_messages], "term_length": 4096}
ROLLBACKS = {"adversaries": {}, "faults": [roll_back_disk]}
# The expected failure, and the settings that make the seeds reach it sooner.
EXPECTED_FAILURES = {
    "shrink_quorum": ("without a (notarization|nullification|finalization)", {}),
    "forget_notarize_vote_at_restart": ("for two blocks", {"faults": [faults.crash_between_writes]}),
    "forget_nullify_vote_at_restart": (
        "after nullify",
        {"faults": [faults.cut_all_power, faults.hide_certificates]},
    ),
    "finalize_after_nullify": ("after nullify", {}),
    "nullify_after_finalize": ("after finalize", {}),
    "send_vote_before_sync": ("before its sync", {}),
    "vote_without_logging_block": ("without a durable block", {}),
    "skip_views_without_nullification": (
        "skipping a view",
        {"adversaries": {0: [InvalidProposer]}, "term_length": 2},
    ),
    "commit_on_notarization": ("(without a|no valid) finalization", {}),
    "vote_from_empty_disk": (
        "whose votes it has lost|for two blocks",
        {"adversaries": {}, "faults": [wipe_disk]},
    ),
    "ignore_votes_in_greetings": ("showed a lost vote", ROLLBACKS),
    "trust_disk_after_first_greeting": ("before a quorum has greeted it", ROLLBACKS),
    "trust_synced_blocks": ("finalization|fork|differs|not linked|invalid block", LYING_PEER),
    "trust_snapshot": ("differs from the signed one", LYING_PEER),
    "trust_block_time": ("far from its clock", {}),
    "await_time_of_ledger_ahead": (
        "no progress",
        {"adversaries": {}, "faults": [faults.advance_quorum_clocks]},
    ),
    "run_district_clock_ahead": ("ahead of the physical clocks", {}),
    "trust_relayed_signatures": ("forged", {"adversaries": {0: [Forger]}}),
    "tolerate_censorship": ("kept out of the schedule", {"adversaries": {0: [Censor]}, "term_length": 4096}),
    "keep_every_vote": ("items in Tally", {"adversaries": {0: [Flooder]}}),
    "admit_answers_to_abandoned_blocks": ("abandoned block was accepted|was blamed", ABANDONER),
    "answer_without_notarization": ("no quorum has voted for", ABANDONER),
    "answer_every_notarized_block": ("was probed", ABANDONER),
    "read_local_clock_in_market": ("differs from the signed one|no progress", {}),
}


@pytest.mark.parametrize(
    ("validator_count", "seed"), [*((4, seed) for seed in range(8)), (5, 0), (7, 0), (7, 1)]
)
def test_seed_passes(validator_count, seed):
    assert run_seed(seed, validator_count).coverage["views_under_faults"] >= MIN_VIEW_COUNT


@pytest.mark.parametrize("host_classes", ADVERSARIES, ids=lambda host_classes: host_classes[0].__name__)
def test_adversary_as_first_leader_is_survived(host_classes):
    assert run_seed(0, 4, adversaries={0: host_classes}).coverage["schedules"] >= 1


def test_twin_is_not_judged_for_the_rollback_of_the_other_one():
    cluster = run_seed(0, 4, faults=[roll_back_disk], adversaries={0: [Twin, Twin]})
    assert cluster.coverage["damaged_disks"] > 0


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_is_caught(name):
    pattern, arguments = EXPECTED_FAILURES[name]
    other_failures = []
    with PLANTED_BUGS[name]():
        for seed in range(MAX_SEARCHED_SEED_COUNT):
            try:
                run_seed(seed, 4, **arguments)
            except IndexError as error:
                # A trusted snapshot with a flipped bit can break execution before any check sees it.
                if name != "trust_snapshot":
                    raise
                other_failures.append(error)
            except (CheckError, SafetyError, VerificationError) as error:
                # A bug may break several rules, and the seed decides which of them is checked first.
                if re.search(pattern, str(error)):
                    return
                other_failures.append(error)
    pytest.fail(f"no seed failed with {pattern!r}; other failures: {other_failures[:3]}")


def test_f_plus_one_byzantine_validators_fork_the_ledger():
    """They break other rules too, and the seed decides which of them is checked first."""
    for seed in range(MAX_SEARCHED_SEED_COUNT):
        try:
            run_seed(
                seed, 4, faults=[faults.delay_messages], adversaries={0: [Equivocator], 1: [Equivocator]}
            )
        except CheckError as error:
            if re.search(r"fork: .* holds a second header", str(error)):
                return
    pytest.fail("no seed forked the ledger")


def test_seed_gives_the_same_ledger_under_another_hash_seed():
    ledger = run_seed(1, 4).ledger
    program = (
        "from tests.simulator.run import run_seed; ledger = run_seed(1, 4).ledger; "
        "print(ledger.headers[ledger.height].digest.hex())"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", program],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "12345"},
        text=True,
    )
    assert output.strip() == ledger.headers[ledger.height].digest.hex()
