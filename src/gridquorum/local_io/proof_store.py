"""Keeps a client's highest verified proof on disk, so that it is a witness also after a restart.

Two files are overwritten in turn, each with one synchronous write. A torn one fails verification, and the
other one then has the proof before it.
"""

from contextlib import suppress
from pathlib import Path
from typing import Final

from gridquorum.client import Verifier
from gridquorum.config.disk_reserve import allocate_reserve, replace_with_reserve
from gridquorum.config.durable_files import (
    PRIVATE_MODE,
    create_file,
    ignore_full_disk,
    read_slot,
    write_slot,
)
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.epochs import Handovers
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.proofs import Proof

SLOT_NAMES: Final = ("proof.0", "proof.1")
HANDOVERS_NAME: Final = "proof.handovers"
# Allocated in advance, so that a full disk still takes the proof that precedes a reading's removal.
SLOT_SIZE: Final = 8192


class ProofStore:
    def __init__(self, directory: Path, verifier: Verifier, disk: DiskThread) -> None:
        """Give the stored proofs to `verifier`. Raises SafetyError if they are of another branch."""
        self._verifier, self._disk = verifier, disk
        self._handovers_path = directory / HANDOVERS_NAME
        self._handover_count = 0
        with suppress(FileNotFoundError, DecodeError, VerificationError):
            verifier.follow_handovers(handovers := decode(self._handovers_path.read_bytes(), Handovers))
            self._handover_count = len(handovers)
        positions = {directory / name: self._load_slot(directory / name) for name in SLOT_NAMES}
        # The first is written next.
        self._slot_paths = sorted(positions, key=positions.__getitem__)
        self._saved_position = max(positions.values())
        verifier.is_persistent, verifier.stored_height = True, self._saved_position[1]

    def save_proof(self) -> None:
        """Start the write, if the proof has changed. It is durable before any later operation of `disk`."""
        proof, handovers = self._verifier.highest_proof, self._verifier.handovers
        if len(handovers) > self._handover_count:
            self._handover_count = len(handovers)
            self._disk.start_operation(self._write_handovers, encode(handovers))
        if proof and _get_position(proof) > self._saved_position:
            self._saved_position = _get_position(proof)
            self._disk.start_operation(write_slot, self._slot_paths[0], encode(proof))
            self._slot_paths.reverse()

    def _write_handovers(self, data: bytes) -> None:
        replace_with_reserve(self._handovers_path.parent, self._handovers_path, data)
        allocate_reserve(self._handovers_path.parent)

    def _load_slot(self, path: Path) -> tuple[int, int]:
        """Return the position of its proof; zeros without a valid one."""
        if not path.exists():
            create_file(path, b"", PRIVATE_MODE)
        if (size := path.stat().st_size) < SLOT_SIZE:
            with ignore_full_disk(), path.open("ab") as file:
                file.write(bytes(SLOT_SIZE - size))
        data = read_slot(path)
        with suppress(DecodeError, VerificationError):
            proof = decode(data, Proof)
            if (height := self._verifier.find_discarding_height(proof.header)) is not None:
                self._verifier.record_discarded_height(height)
            self._verifier.verify_proof(proof)
            return _get_position(proof)
        return 0, 0


def remove_stored_proofs(directory: Path) -> None:
    for name in (*SLOT_NAMES, HANDOVERS_NAME):
        (directory / name).unlink(missing_ok=True)


def _get_position(proof: Proof) -> tuple[int, int]:
    """A recovery lowers the height, but raises the epoch."""
    return proof.header.context.epoch, proof.header.context.height
