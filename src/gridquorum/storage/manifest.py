"""The manifest: the voting floor, and a summary of the log that lets its older segments be dropped."""

from contextlib import suppress
from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.encoding import Counter, Digest, Record, decode, encode
from gridquorum.protocol.votes import Vote
from gridquorum.storage.disk import Disk
from gridquorum.storage.envelope import read_file, replace_file, unwrap_payload, wrap_payload
from gridquorum.storage.errors import DamageError

MANIFEST_NAME: Final = "manifest"


class Manifest(Record, frozen=True):
    archive_block_count: Annotated[int, Meta(ge=1)]
    voting_floor: int | None = None
    # The log from log_start to log_end was durable when this manifest was written.
    log_start: int = 0
    log_end: int = 0
    # Damage before this log position has already reset the voting floor once.
    damage_end: int = 0
    height: Counter = 0
    tip_view: int = -1
    # HeightSet boundaries of the heights that are not in the archive: those in the log, and the gaps.
    unsealed_heights: tuple[int, ...] = ()
    # The highest vote of each kind, if it was logged before log_start.
    carried_votes: tuple[Vote, ...] = ()


def write_manifest(disk: Disk, fingerprint: Digest, manifest: Manifest) -> None:
    # Two copies, so that one flipped bit does not cost the voting floor.
    replace_file(disk, MANIFEST_NAME, 2 * wrap_payload(encode(manifest), fingerprint))


def read_manifest(disk: Disk, fingerprint: Digest) -> Manifest | None:
    data = read_file(disk, MANIFEST_NAME)
    for copy in (data[: len(data) // 2], data[len(data) // 2 :]):
        with suppress(DamageError):
            return decode(unwrap_payload(copy, fingerprint, MANIFEST_NAME), Manifest)
    return None
