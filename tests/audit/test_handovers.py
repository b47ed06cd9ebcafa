"""The search for a copy's handovers."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from gridquorum.audit import ledger_copy
from gridquorum.audit.handovers import find_epochs
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.protocol.changes import SeatReplacement
from gridquorum.protocol.encoding import encode
from tests.audit.ledgers import LIMITS, alter, certify, get_ledger, write_copy

SEGMENT_COUNT = 3
HANDOVER_HEIGHT = SEGMENT_COUNT * LIMITS.archive_block_count + 2
HEADER = ("block", "header")


def add_handover(ledger):
    """Only the handover's own proof is valid afterwards."""
    card = ledger.genesis.validators[3]
    handover = SeatReplacement(3, card.signing_key, card)
    *earlier, last = ledger.blocks[:HANDOVER_HEIGHT]
    outcome = replace(last.block.header.outcome, handover=handover)
    last = alter(last, (*HEADER, "outcome_bytes"), lambda _: encode(outcome))
    last = alter(last, ("certificate",), lambda _: certify(ledger.district, last.block.header))
    later = [
        alter(stored, (*HEADER, "context", "epoch"), lambda _: 1)
        for stored in ledger.blocks[HANDOVER_HEIGHT:]
    ]
    return ledger._replace(blocks=[*earlier, last, *later])


@pytest.mark.parametrize(
    "absent_indexes",
    [indexes for count in range(SEGMENT_COUNT + 1) for indexes in combinations(range(SEGMENT_COUNT), count)],
)
def test_handover_is_found_above_any_absent_segments(absent_indexes, tmp_path, monkeypatch):
    # An absent segment counts once, however many blocks it has.
    monkeypatch.setattr(ledger_copy, "MAX_SKIPPED_BLOCK_COUNT", 2, raising=False)
    ledger = add_handover(get_ledger())
    paths = sorted(write_copy(tmp_path, ledger).glob("archive/*.blocks"))
    assert len(paths) >= SEGMENT_COUNT
    for index in absent_indexes:
        paths[index].unlink()
    epochs = find_epochs(ledger.genesis, LedgerCopy(tmp_path, ledger.genesis.fingerprint))
    assert list(epochs.handover_heights) == [HANDOVER_HEIGHT]
