"""Audits one validator's data directory against what the auditor knows of the district."""

from collections.abc import Sequence
from pathlib import Path

from gridquorum.audit.findings import FaultError, Findings
from gridquorum.audit.handovers import find_epochs
from gridquorum.audit.ledger import AuditResult, ProgressCallback, Reference, audit_ledger
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.audit.proof_file import read_proof_file
from gridquorum.config.installation import Installation
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import DecodeError, InputError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.proofs import Proof


def audit_data_directory(
    genesis: Genesis,
    directory: Path,
    references: Sequence[Reference],
    job_count: int,
    on_progress: ProgressCallback = lambda _: None,
    from_height: int = 1,
    earlier: Sequence[Installation] = (),
) -> AuditResult:
    try:
        copy = LedgerCopy(directory, genesis.fingerprint)
    except FaultError as error:
        return AuditResult(genesis, Findings([error.fault]))
    return audit_ledger(genesis, [copy], references, job_count, on_progress, (), from_height, earlier)


def load_reference(genesis: Genesis, path: Path) -> Reference:
    """Return the verified header of a proof file, or the highest one of another data directory."""
    try:
        if path.is_dir():
            copy = LedgerCopy(path, genesis.fingerprint)
            proof, epochs = _read_highest_proof(copy, path), find_epochs(genesis, copy)
        else:
            stored = read_proof_file(path)
            proof, epochs = stored.proof, Epochs.from_genesis(genesis).follow_handovers(stored.handovers)
        header = epochs.verify_proof(proof)
    except (FaultError, DecodeError, VerificationError) as error:
        raise InputError(f"{path}: {error}") from error
    return Reference(str(path), header.context.height, header.digest)


def _read_highest_proof(copy: LedgerCopy, directory: Path) -> Proof:
    for height in range(copy.height, 0, -1):
        if (stored := copy.read_block(height)).certificate is not None:
            return Proof((stored.block.header,), stored.certificate)
    raise InputError(f"{directory}: the data directory holds no finalized block")
