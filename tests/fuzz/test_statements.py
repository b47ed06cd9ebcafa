"""Whatever a district's members, meters and plans do, each site's statement agrees with its bills.

Set GRIDQUORUM_FUZZ_EXAMPLES for more seeds.
"""

from random import Random
from types import SimpleNamespace

import pytest

from gridquorum import market
from gridquorum.protocol.blocks import (
    Batch,
    Block,
    Context,
    FinalizedBlock,
    Header,
    build_entry_tree,
    hash_batches,
)
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.validator.execution import execute_genesis
from tests.audit.ledgers import Ledger, certify
from tests.audit.statements import open_reader, read_site_statement, shorten_days, sum_amounts_micros
from tests.fuzz import test_changing_terms
from tests.fuzz.strategies import count_examples
from tests.market.district import VALIDATOR_COUNT, create_key
from tests.simulator.stub_signer import use_stub_signer

MAX_CHECKED_SITE_COUNT = 5
STEP_COUNT = 30


class RecordedDistrict(test_changing_terms.ReplicatedDistrict):
    """Keeps its blocks, and has only one replica."""

    def __init__(self, random):
        super().__init__(random)
        validators = [SimpleNamespace(signing=create_key("vote", index)) for index in range(VALIDATOR_COUNT)]
        self.signers = SimpleNamespace(genesis=self.genesis, keys=SimpleNamespace(validators=validators))
        self.blocks, self._parent = [], execute_genesis(self.genesis).header

    def commit_checked(self, entries, elapsed_ms=1):
        outcome, height = self.commit(entries, elapsed_ms), self.height
        batches = (Batch(0, height, tuple(entry.data for entry in entries)),) if entries else ()
        self._parent = header = Header(
            Context(0, height, height, height - 1, self._parent.digest, self.time_ms, False),
            hash_batches(batches),
            build_entry_tree(batches).root,
            self.state.root,
            False,
            tuple(document.root for document in self.transition.documents),
            encode(outcome),
        )
        documents = tuple(tuple(document.leaves) for document in self.transition.documents)
        self.blocks.append(FinalizedBlock(Block(header, batches), documents, certify(self.signers, header)))

    def run_step(self):
        # Most readings then lie on a boundary, as a gateway's do.
        if self._random.random() < 0.6:
            self.time_ms = (self.get_interval() + 1) * INTERVAL_MS
            self.commit_checked(self._create_readings(), 0)
        super().run_step()
        while self.state.solve is None and market.get_due_time_ms(self.state) <= self.time_ms:
            self.commit_checked([])


def check_statements(seed, directory, monkeypatch):
    """Return the statuses of the rows."""
    random, statuses = Random(seed), set()
    shorten_days(monkeypatch, random.choice([2, 3]))
    monkeypatch.setattr(
        test_changing_terms, "STEP_DURATIONS_MS", (0, 3000, 300_000, INTERVAL_MS, 5 * INTERVAL_MS)
    )
    with use_stub_signer():
        district = RecordedDistrict(random)
        for _ in range(STEP_COUNT):
            district.run_step()
        ledger, site_count = Ledger(district.signers, district.blocks, {}), len(district.members.sites)
        for site in sorted(
            {0, site_count - 1, *random.sample(range(site_count), MAX_CHECKED_SITE_COUNT - 2)}
        ):
            _, statement = read_site_statement(open_reader(directory, ledger, site), site)
            differing_rows = [
                row
                for row in statement.rows
                if float(row.get("difference", 0))
                or row.get("recomputed_metered_kwh") not in (None, row.get("metered_kwh"))
            ]
            assert (site, differing_rows, statement.inconsistencies) == (site, [], [])
            assert sum_amounts_micros(statement.rows) == statement.total_micros
            statuses.update(row["status"] for row in statement.rows)
    return statuses


@pytest.mark.parametrize("first_seed", range(0, count_examples(2), 2))
def test_statements_have_no_difference(first_seed, tmp_path, monkeypatch):
    statuses = [
        check_statements(seed, tmp_path / str(seed), monkeypatch) for seed in (first_seed, first_seed + 1)
    ]
    # In a few districts, no day becomes final within these steps.
    assert first_seed or set().union(*statuses) == {"provisional", "final"}
