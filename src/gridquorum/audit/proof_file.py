"""The file in which a member keeps the proof of a height."""

from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PUBLIC_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.epochs import Handovers
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.proofs import Proof

_KIND: Final = "proof"


class StoredProof(Record, frozen=True):
    proof: Proof
    handovers: Handovers


def write_proof_file(path: Path, proof: Proof, handovers: Handovers = ()) -> None:
    # `mktemp` creates an empty file.
    if path.exists() and not (path.is_file() and path.stat().st_size == 0):
        try:
            read_versioned_file(path, _KIND)
        except InputError as error:
            raise InputError(f"{path}: it exists, and is no proof file; choose another name") from error
    try:
        replace_file(path, encode_versioned_file(_KIND, StoredProof(proof, handovers)), PUBLIC_MODE)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def read_proof_file(path: Path) -> StoredProof:
    """The proof is not verified."""
    return read_versioned_file(path, _KIND).decode_content(StoredProof)
