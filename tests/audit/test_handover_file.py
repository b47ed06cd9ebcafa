"""The handovers that a copy exports, and that a client reads beside its genesis."""

import pytest
from msgspec.structs import replace

from gridquorum.audit.handovers import find_handovers
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.client import Verifier
from gridquorum.config.handover_file import read_handover_file, write_handover_file
from gridquorum.protocol.errors import InputError
from tests.audit.ledgers import get_ledger, write_copy
from tests.audit.test_handovers import add_handover


def test_client_accepts_only_finalized_handovers(tmp_path):
    ledger = add_handover(get_ledger())
    genesis, genesis_path, path = ledger.genesis, tmp_path / "genesis.json", tmp_path / "genesis.handovers"
    _, (proof,) = find_handovers(genesis, LedgerCopy(write_copy(tmp_path, ledger), genesis.fingerprint))
    assert read_handover_file(genesis_path, genesis) == ()

    other = next(stored.certificate for stored in ledger.blocks if stored.certificate)
    forged = replace(proof, certificate=other)
    write_handover_file(path, [proof, forged])
    assert (handovers := read_handover_file(genesis_path, genesis)) == (proof,)
    assert Verifier(genesis, handovers).committee.epoch == 1

    write_handover_file(path, [forged])
    with pytest.raises(InputError, match="damaged or of another district"):
        read_handover_file(genesis_path, genesis)
    with pytest.raises(InputError, match="must end with"):
        write_handover_file(genesis_path, [proof])
