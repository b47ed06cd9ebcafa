"""Turns the encoded state of an earlier rules version into today's; see `tests/fixtures/README.md`.

`layout_N` describes the state of rules version N, and `step_N` turns it into a later layout. Only the last
step produces today's state, so only that step follows changes of the market. The others are frozen.
"""

from collections.abc import Callable
from typing import Any, Final

from msgspec import structs

from gridquorum.market.migration import layout_1, layout_2, layout_3, layout_4, step_1, step_2, step_3, step_4
from gridquorum.market.migration.copying import Layout, decode_layout
from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.genesis import Genesis

LAYOUT_BY_RULES_VERSION: Final[dict[int, type[Layout]]] = {
    1: layout_1.State,
    2: layout_2.State,
    3: layout_3.State,
    4: layout_4.State,
}
_STEP_BY_LAYOUT: Final[dict[type[Layout], Callable[[Genesis, Any], Layout | State]]] = {
    layout_1.State: step_1.migrate_state,
    layout_2.State: step_2.migrate_state,
    layout_3.State: step_3.migrate_state,
    layout_4.State: step_4.migrate_state,
}


def migrate_state(genesis: Genesis, rules_version: int, data: bytes, state_root: Digest) -> State:
    """The caller vouches that `data` is the state of the block with `state_root`."""
    state: Layout | State = decode_layout(data, LAYOUT_BY_RULES_VERSION[rules_version])
    while isinstance(state, Layout):
        state = _STEP_BY_LAYOUT[type(state)](genesis, state)
    # Decoding checks every type, and gives the state that a restart from its snapshot would have.
    return structs.replace(
        decode_snapshot(genesis, encode_state(state), State), root=state_root, is_migrated=True
    )
