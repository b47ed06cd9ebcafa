"""The handovers that a copy exports, and that a client reads beside its genesis."""

import pytest
from msgspec.structs import replace

from gridquorum.audit.handovers import find_handovers
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.client import Verifier
from gridquorum.config.handover_file import read_handover_file, write_handover_file
from gridquorum.config.versioned_files import encode_versioned_file
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import InputError
from tests.audit.ledgers import get_ledger, write_copy
from tests.audit.test_handovers import add_handover


def test_client_accepts_only_finalized_handovers(tmp_path, caplog):
    ledger = add_handover(get_ledger())
    genesis, genesis_path, path = ledger.genesis, tmp_path / "genesis.json", tmp_path / "genesis.handovers"
    _, (proof,) = find_handovers(genesis, LedgerCopy(write_copy(tmp_path, ledger), genesis.fingerprint))
    assert read_handover_file(genesis_path, genesis) == ()

    other = next(stored.certificate for stored in ledger.blocks if stored.certificate)
    forged = replace(proof, certificate=other)
    write_handover_file(path, [proof, forged])
    assert (handovers := read_handover_file(genesis_path, genesis)) == (proof,)
    assert Verifier(genesis, handovers).committee.epoch == 1

    assert not caplog.records
    write_handover_file(path, [forged, proof])
    assert read_handover_file(genesis_path, genesis) == ()
    assert "damaged or of another district" in caplog.text
    with pytest.raises(InputError, match="must end with"):
        write_handover_file(genesis_path, [proof])


def test_damaged_file_yields_only_its_verified_proofs_and_a_warning(tmp_path, caplog):
    ledger = add_handover(get_ledger())
    genesis, genesis_path, path = ledger.genesis, tmp_path / "genesis.json", tmp_path / "genesis.handovers"
    _, (proof,) = find_handovers(genesis, LedgerCopy(write_copy(tmp_path, ledger), genesis.fingerprint))

    def read_with_warning(genesis=genesis):
        caplog.clear()
        handovers = read_handover_file(genesis_path, genesis)
        assert str(path) in caplog.text
        return handovers

    path.write_bytes(encode_versioned_file("handovers", [encode(proof), encode(proof)[:-1]]))
    assert read_with_warning() == (proof,)
    write_handover_file(path, [proof])
    assert read_with_warning(replace(genesis, name="other")) == ()
    data = path.read_bytes().rstrip()
    truncated = [data[:size] for size in range(0, len(data), 37)]
    for content in (*truncated, encode_versioned_file("handovers", 1), encode_versioned_file("card", [])):
        path.write_bytes(content)
        assert read_with_warning() == ()
    path.unlink()
    path.mkdir()
    assert read_with_warning() == ()
