"""The file in which a membership proposal goes from its author to the validators' owners."""

from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.cards import check_card
from gridquorum.config.durable_files import PUBLIC_MODE, replace_file
from gridquorum.config.genesis_file import format_fingerprint
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import InputError

_KIND: Final = "proposal"


class _StoredProposal(msgspec.Struct, frozen=True):
    district: Digest
    proposal: Proposal


def write_proposal_file(path: Path, district: Digest, proposal: Proposal) -> None:
    if path.exists():
        raise InputError(f"{path}: exists; remove it or pass another --output")
    replace_file(path, encode_versioned_file(_KIND, _StoredProposal(district, proposal)), PUBLIC_MODE)


def read_proposal_file(path: Path, district: Digest) -> Proposal:
    stored = read_versioned_file(path, _KIND).decode_content(_StoredProposal)
    if stored.district != district:
        raise InputError(f"{path}: the proposal is for district {format_fingerprint(stored.district)}")
    if card := getattr(stored.proposal.change, "card", None):
        check_card(str(path), card)
    return stored.proposal
