"""The file beside the genesis whose proofs lead a client to the successors of the founding validators."""

import logging
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PUBLIC_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.epochs import Epochs, Handovers
from gridquorum.protocol.errors import DecodeError, InputError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.proofs import Proof

HANDOVER_FILE_SUFFIX: Final = ".handovers"
_KIND: Final = "handovers"

_logger = logging.getLogger(__name__)


def write_handover_file(path: Path, handovers: Iterable[Proof]) -> None:
    """The suffix keeps a mistyped `path` from replacing a key or the genesis."""
    if path.suffix != HANDOVER_FILE_SUFFIX:
        raise InputError(f"{path}: the file's name must end with {HANDOVER_FILE_SUFFIX}")
    try:
        replace_file(path, encode_versioned_file(_KIND, list(map(encode, handovers))), PUBLIC_MODE)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def read_handover_file(genesis_path: Path, genesis: Genesis) -> Handovers:
    """Return the proofs in the file beside `genesis_path`, as far as they verify from `genesis`.

    Damage only causes a warning: the remaining proofs equal an earlier export, which may suffice to connect,
    and an agent or a meter has work to do without a connection too.
    """
    if not (path := genesis_path.with_suffix(HANDOVER_FILE_SUFFIX)).exists():
        return ()
    epochs = Epochs.from_genesis(genesis)
    handovers: list[Proof] = []
    try:
        for frame in read_versioned_file(path, _KIND).decode_content(list[bytes]):
            epochs = epochs.follow_handovers([proof := decode(frame, Proof)])
            # `follow_handovers` skips a repeated epoch without verifying it.
            if epochs.committee.epoch > len(handovers):
                handovers.append(proof)
    except (InputError, DecodeError, VerificationError) as error:
        _logger.warning(
            "%s is damaged or of another district (%s), so only %d of its handovers are used; "
            "get a new file from `gridquorum validator export-handovers`",
            path,
            str(error).removeprefix(f"{path}: "),
            len(handovers),
        )
    return tuple(handovers)
