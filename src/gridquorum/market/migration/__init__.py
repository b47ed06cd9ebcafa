"""Turns the encoded state of an earlier rules version into today's; see `tests/fixtures/README.md`."""

from collections.abc import Callable
from typing import Final

from msgspec import structs

from gridquorum.market.migration import from_rules_1, from_rules_2
from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.protocol.encoding import Digest, encode
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.merkle import derive_salt

_MIGRATION_BY_RULES_VERSION: Final[dict[int, Callable[[Genesis, bytes], State]]] = {
    1: from_rules_1.migrate_state,
    2: from_rules_2.migrate_state,
    3: lambda genesis, data: decode_snapshot(genesis, data, State),
}


def migrate_state(genesis: Genesis, rules_version: int, data: bytes, state_root: Digest) -> State:
    """The caller vouches that `data` is the state of the block with `state_root`."""
    state = _MIGRATION_BY_RULES_VERSION[rules_version](genesis, data)
    secret = derive_salt(encode([standing.salt for standing in state.standings]))
    state = structs.replace(state, accounts=structs.replace(state.accounts, secret=secret))
    # Decoding checks every type, and gives the state that a restart from its snapshot would have.
    return structs.replace(
        decode_snapshot(genesis, encode_state(state), State), root=state_root, is_migrated=True
    )
