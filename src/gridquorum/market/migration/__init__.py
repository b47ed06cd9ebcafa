"""Turns the encoded state of an earlier rules version into today's; see `tests/fixtures/README.md`."""

from collections.abc import Callable
from typing import Final

from msgspec import structs

from gridquorum.market.migration import from_rules_1, from_rules_2
from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.genesis import Genesis

_MIGRATION_BY_RULES_VERSION: Final[dict[int, Callable[[Genesis, bytes], State]]] = {
    1: from_rules_1.migrate_state,
    2: from_rules_2.migrate_state,
}


def migrate_state(genesis: Genesis, rules_version: int, data: bytes, state_root: Digest) -> State:
    """The caller vouches that `data` is the state of the block with `state_root`."""
    state = _MIGRATION_BY_RULES_VERSION[rules_version](genesis, data)
    # Decoding checks every type, and gives the state that a restart from its snapshot would have.
    return structs.replace(
        decode_snapshot(genesis, encode_state(state), State), root=state_root, is_migrated=True
    )
