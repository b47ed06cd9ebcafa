"""A proof file replaces only an earlier proof file."""

import pytest

from gridquorum.audit.proof_file import write_proof_file
from gridquorum.protocol.errors import InputError
from tests.client.fake_ledger import FakeLedger, create_genesis


def test_proof_does_not_replace_another_file(tmp_path):
    ledger, path = FakeLedger(create_genesis([1] * 4)), tmp_path / "proof"
    proof = ledger.create_proof(ledger.finalize())
    for _ in range(2):
        write_proof_file(path, proof)
    path.write_text("a key")
    with pytest.raises(InputError, match="exists, and is no proof file"):
        write_proof_file(path, proof)
    assert path.read_text() == "a key"


def test_proof_replaces_an_empty_temporary_file(tmp_path):
    ledger, path = FakeLedger(create_genesis([1] * 4)), tmp_path / "proof"
    path.touch()
    write_proof_file(path, ledger.create_proof(ledger.finalize()))
    assert path.stat().st_size
