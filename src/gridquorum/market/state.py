"""The market's state, and its snapshot encoding. No value reachable from a State is ever modified."""

from typing import Annotated, Any, TypeVar

import msgspec
import numpy as np
from msgspec import structs

from gridquorum.market.arrays import Mask
from gridquorum.market.columns import BY_SITE
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.members.roster import Roster
from gridquorum.market.restrictions import Restrictions
from gridquorum.market.schedule import Schedule
from gridquorum.market.settlement.accounts import Accounts, create_accounts
from gridquorum.market.solve.solve import Solve
from gridquorum.market.standing import SiteDeclarations
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest, Record, decode, encode, hash_bytes, hash_record
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.units import MARKET_COUNT

RecordT = TypeVar("RecordT", bound=Record)


class State(Record, frozen=True):
    roster: Roster
    root: Digest
    standings: tuple[SiteDeclarations, ...]
    # The sites that the next solve waits for.
    is_site_expected: Annotated[Mask, BY_SITE]
    # The first interval of the latest roll solve's plan.
    rolled_interval: int
    accounts: Accounts
    time_ms: int = 0
    checkpoint_height: int = 0
    flag_height: int = 0
    solve_count: int = 0
    is_solve_requested: bool = False
    solve: Solve | None = None
    schedule: Schedule | None = None
    # From the last published solve, never a failed one.
    warm_start: WarmStart | None = None
    flagged_validators: tuple[int, ...] = ()
    # The validator and nonce of the latest Rejoin entries.
    rejoins: tuple[tuple[int, bytes], ...] = ()
    # Whether no block of today's rules has followed the migration yet.
    is_migrated: bool = False
    # By limit: from when it has the allowance for a correction, and until when it is given up.
    correction_times_ms: dict[int, int] = msgspec.field(default_factory=dict)
    lost_limits_ms: dict[int, int] = msgspec.field(default_factory=dict)
    # Just after the last failed solve, during which a limit may have become threatened.
    after_failure_ms: int = 0
    restrictions: Restrictions = ({},) * MARKET_COUNT


def create_state(genesis: Genesis) -> State:
    roster = Roster(genesis)
    return State(
        roster,
        genesis.fingerprint,
        tuple(SiteDeclarations(card.bounds) for card in genesis.sites),
        np.ones(len(genesis.sites), np.bool_),
        rolled_interval=genesis.first_interval - 1,
        accounts=create_accounts(roster.topology),
    )


def encode_state(state: State) -> bytes:
    """Encode everything but the root, which is derived from these bytes, and the genesis."""
    if state.solve is not None:
        raise ValueError(f"a state cannot be encoded while solve {state.solve.number} is open")
    return msgspec.msgpack.encode(structs.replace(state, root=ZERO_DIGEST), enc_hook=_encode_custom_value)


def compute_checkpoint_root(district: Digest, data: bytes) -> Digest:
    return hash_record(b"checkpoint", (district, hash_bytes(data)))


def verify_snapshot(district: Digest, data: bytes, state_root: Digest) -> None:
    if compute_checkpoint_root(district, data) != state_root:
        raise VerificationError(f"the snapshot does not match state root {state_root.hex()}")


def restore_state(genesis: Genesis, data: bytes, state_root: Digest) -> State:
    verify_snapshot(genesis.fingerprint, data, state_root)
    return structs.replace(decode_snapshot(genesis, data, State), root=state_root)


def decode_snapshot(genesis: Genesis, data: bytes, state_type: type[RecordT]) -> RecordT:
    def decode_custom_value(expected_type: Any, value: Any) -> object:
        if expected_type is Roster:
            return Roster(genesis, decode(value, tuple[AppliedChange, ...]))
        dtype, shape, buffer = value
        return np.frombuffer(buffer, dtype).reshape(shape)

    try:
        return msgspec.msgpack.decode(data, type=state_type, dec_hook=decode_custom_value)
    except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
        raise DecodeError(f"the snapshot is malformed: {error}") from error


def _encode_custom_value(value: object) -> object:
    if isinstance(value, Roster):
        return encode(value.members.changes)
    if isinstance(value, np.ndarray) and value.dtype.kind in "biu":
        dtype = value.dtype.newbyteorder("<")
        return dtype.str, value.shape, value.astype(dtype, copy=False).tobytes()
    raise TypeError(f"the state holds a {type(value).__name__}, which has no canonical encoding")
