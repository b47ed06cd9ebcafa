"""Reports of signature checks spare a validator its own, unless only f validators make them."""

from itertools import compress

import pytest

from gridquorum.market.solve import phases
from gridquorum.validator.messages import BatchMessage, CheckReport
from gridquorum.validator.signatures import shared_checks
from gridquorum.validator.signatures.cache import SignatureCache
from tests.simulator.adversaries.mac_splitter import MacSplitter
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import record_messages

# Reports need an active closing round, which the solve of a smaller district skips.
SITE_COUNT = 20


class FalseReporter(MacSplitter):
    """Gives every validator a valid MAC for the forged bid, and twice reports its signature as valid."""

    forged_entry_digests = frozenset()

    def draw_convinced_validators(self):
        return set(self.peers)

    def inject_message(self, peer, message, frame=None):
        super().inject_message(peer, message, frame)
        if isinstance(message, BatchMessage):
            self.forged_entry_digests |= {message.batch.entries[0].digest}
            for _ in range(2):
                super().inject_message(peer, CheckReport((message.batch.digest,)))


@pytest.mark.parametrize("is_threshold_f", [False, True], ids=["correct", "planted bug"])
def test_false_report_makes_no_forged_bid_pass(create_cluster, monkeypatch, is_threshold_f):
    create_attestations, add_results, valid_digests = (
        shared_checks.Attestations,
        SignatureCache.add_results,
        set(),
    )

    def record_results(cache, digests, results):
        results = list(results)
        valid_digests.update(compress(digests, results))
        add_results(cache, digests, results)

    monkeypatch.setattr(SignatureCache, "add_results", record_results)
    monkeypatch.setattr(phases, "COLD_FULL_BID_COUNT", 0)
    if is_threshold_f:
        monkeypatch.setattr(
            shared_checks, "Attestations", lambda count, size: create_attestations(count - 1, size)
        )
    cluster = create_cluster(
        site_count=SITE_COUNT, adversaries={3: [FalseReporter]}, active_set_min_site_count=0
    )
    transmissions = record_messages(cluster)
    wait_until(cluster, "the first schedule", 20_000, lambda: cluster.ledger.schedules)
    assert bool(valid_digests & cluster.hosts[3].forged_entry_digests) == is_threshold_f
    if not is_threshold_f:
        reporters = {sender.index for sender, _, message in transmissions if isinstance(message, CheckReport)}
        assert reporters >= {0, 1, 2}
        (rows,) = cluster.ledger.schedules.values()
        assert rows[-1].round == 0
