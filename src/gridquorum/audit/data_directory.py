"""Audits one validator's data directory against what the auditor knows of the district."""

from bisect import bisect_left
from collections.abc import Sequence
from contextlib import suppress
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
    forks = (_find_fork(genesis, copy, Path(item.source)) for item in references if item.is_directory)
    references = [*references, *filter(None, forks)]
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
    return Reference(str(path), header.context.height, header.digest, path.is_dir())


def _find_fork(genesis: Genesis, copy: LedgerCopy, directory: Path) -> Reference | None:
    """Return the other directory's first finalized header that differs. All later ones then differ too."""
    other = LedgerCopy(directory, genesis.fingerprint)

    def is_different(height: int) -> bool:
        # An old height may have been moved or not fetched yet.
        with suppress(FaultError):
            return copy.read_block(height).block.header != other.read_block(height).block.header
        return False

    heights = range(1, min(copy.height, other.height) + 1)
    first_index, headers = bisect_left(heights, True, key=is_different), []
    with suppress(FaultError, DecodeError, VerificationError):
        for height in range(heights[first_index], other.height + 1) if first_index < len(heights) else ():
            headers.append((stored := other.read_block(height)).block.header)
            if stored.certificate is not None:
                header = find_epochs(genesis, other).verify_proof(Proof(tuple(headers), stored.certificate))
                return Reference(str(directory), header.context.height, header.digest)
    return None


def _read_highest_proof(copy: LedgerCopy, directory: Path) -> Proof:
    for height in range(copy.height, 0, -1):
        if (stored := copy.read_block(height)).certificate is not None:
            return Proof((stored.block.header,), stored.certificate)
    raise InputError(f"{directory}: the data directory holds no finalized block")
