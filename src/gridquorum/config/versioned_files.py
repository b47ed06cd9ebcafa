"""The envelope of every file that one command writes and another reads: JSON with a format and a version."""

from pathlib import Path
from typing import Any, Final, NamedTuple, TypeVar

import msgspec

from gridquorum.config.text_files import quote_cell, read_text
from gridquorum.protocol.errors import InputError

FORMAT_VERSION: Final = 1
# The genesis of 4,000 sites has 1.3 MiB.
MAX_FILE_MIB: Final = 64
_FORMAT_PREFIX: Final = "gridquorum "

T = TypeVar("T")


class _Envelope(msgspec.Struct, frozen=True, omit_defaults=True):
    format: str
    version: int
    content: msgspec.Raw
    # Tells two writes of the same content apart; see delta_files.py.
    nonce: bytes = b""


class VersionedFile(NamedTuple):
    path: Path
    kind: str
    content: msgspec.Raw
    nonce: bytes = b""

    def decode_content(self, content_type: type[T]) -> T:
        try:
            return msgspec.json.decode(self.content, type=content_type)
        except (msgspec.MsgspecError, RecursionError) as error:
            raise InputError(f"{self.path}: the {self.kind} is damaged ({error}); restore a copy") from error


def encode_versioned_file(kind: str, content: Any, nonce: bytes = b"") -> bytes:
    envelope = _Envelope(
        _FORMAT_PREFIX + kind, FORMAT_VERSION, msgspec.Raw(msgspec.json.encode(content)), nonce
    )
    return msgspec.json.encode(envelope) + b"\n"


def read_versioned_file(path: Path, *kinds: str) -> VersionedFile:
    """Read a file of one of `kinds`. If there are several, they share their last word, such as "card"."""
    expected = kinds[0] if len(kinds) == 1 else kinds[0].split()[-1]
    try:
        envelope = msgspec.json.decode(read_text(path, MAX_FILE_MIB, errors="replace"), type=_Envelope)
    except (msgspec.MsgspecError, RecursionError) as error:
        raise InputError(f"{path}: not a valid {expected} file ({error})") from error
    kind = envelope.format.removeprefix(_FORMAT_PREFIX)
    if kind not in kinds:
        raise InputError(f"{path}: the file's format is {quote_cell(kind)}; expected {expected}")
    if envelope.version != FORMAT_VERSION:
        raise InputError(
            f"{path}: the file has format version {envelope.version}, and this gridquorum reads version "
            f"{FORMAT_VERSION}; install the release that wrote it"
        )
    return VersionedFile(path, kind, envelope.content, envelope.nonce)
