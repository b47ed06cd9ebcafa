"""The market's state, and its snapshot encoding. No value reachable from a State is ever modified."""

from collections.abc import Iterator, Sequence
from hashlib import sha256
from typing import Annotated, Any, Final, TypeVar

import msgspec
import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from gridquorum.market.balancing.balancing import Balancing, BalancingInput, create_balancing
from gridquorum.market.balancing.margins import MarginCuts
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_SITE, SELF_ALIGNED
from gridquorum.market.core.schedule import Schedule
from gridquorum.market.credit.credit import CreditState
from gridquorum.market.credit.ranges import create_credit
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.membership.membership import Membership, create_membership
from gridquorum.market.membership.roster import Roster
from gridquorum.market.metering.metering import Metering, create_metering
from gridquorum.market.reconciliation.gap_monitors import GapMonitors
from gridquorum.market.settlement.clearing import Clearing, get_base_collateral
from gridquorum.market.settlement.settlement import Settlement, create_settlement, update_collateral
from gridquorum.market.solve.deferred_requests import DeferredRequests
from gridquorum.market.solve.repeats import Repeat
from gridquorum.market.solve.round_views import RoundViews
from gridquorum.market.solve.site_tracker import MissingSite
from gridquorum.market.solve.solve import Solve
from gridquorum.market.topology.restrictions import Restrictions
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest, PublicKey, Record, decode, encode, hash_record
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.outcome import MissedSolve
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

RecordT = TypeVar("RecordT", bound=Record)
# Their concatenation is a snapshot. Most of it is the state's own arrays, so a checkpoint copies little.
SnapshotParts = tuple[bytes | memoryview, ...]

# MessagePack's type byte for a byte string of this size or more.
_BIN32, _MIN_SHARED_SIZE = b"\xc6", 1 << 16
# The type bytes of short and of long containers.
_ARRAY_TYPES: Final = (0x90, 0xDC)
_MAP_TYPES: Final = (0x80, 0xDE)


class State(Record, frozen=True):
    """Each package owns one part. The other fields are those of the last block, and of the solves."""

    roster: Roster
    root: Digest
    membership: Membership
    metering: Metering
    reconciliation: Annotated[GapMonitors, SELF_ALIGNED]
    credit: CreditState
    settlement: Settlement
    balancing: Balancing
    # The sites that the next solve waits for.
    is_site_expected: Annotated[Mask, BY_SITE]
    # The first interval of the latest roll solve's plan.
    rolled_interval: int
    time_ms: int = 0
    checkpoint_height: int = 0
    flag_height: int = 0
    solve_count: int = 0
    is_solve_requested: bool = False
    solve: Solve | None = None
    schedule: Schedule | None = None
    # From the last published solve, never a failed one.
    warm_start: WarmStart | None = None
    # Whether no block of today's rules has followed the migration yet.
    is_migrated: bool = False
    # Until when a drift solve has given way to an expected correction.
    drift_delay_end_ms: int = 0
    restrictions: Restrictions = ({},) * MARKET_COUNT
    missed_solve: MissedSolve | None = None
    # Whether the plan in force is provisional, and its solve is to be repeated.
    is_repeat_due: bool = False
    repeat: Repeat = Repeat()
    # Since when drift has been waiting for a solve that was open.
    drift_wait_start_ms: int | None = None
    # The slow sites of the last solve, if one of them missed a whole paced round.
    slow_sites: tuple[int, ...] = ()
    # By site that the next solve begins with as detached; see `solve/renewals.py`.
    site_latencies_ms: dict[int, int] = msgspec.field(default_factory=dict)
    missing_sites: dict[int, MissingSite] = msgspec.field(default_factory=dict)
    # The time of the block that confirmed the last schedule.
    confirmation_ms: int = 0
    # Of the last plan for a whole day.
    margin_cuts: MarginCuts = MarginCuts()
    is_ramp_relaxed: bool = False
    # By first interval: the total of the last plan, and of the current interval's. Corrections add none.
    range_extensions_w: dict[int, Annotated[Int64Array, BY_SITE]] = msgspec.field(default_factory=dict)
    round_views: RoundViews = RoundViews()
    deferred_requests: DeferredRequests = DeferredRequests()
    # Whether a site has lost a device, so that the next solve makes all on/off decisions anew.
    is_outage_reported: bool = False
    # The entries since the last checkpoint, which a restart executes again.
    replay_entry_count: int = 0
    # Whether a solve is due, and the last block has left it to the next one in order to be a checkpoint.
    is_solve_deferred: bool = False

    @property
    def balancing_input(self) -> BalancingInput:
        return BalancingInput(
            self.roster.topology,
            self.balancing,
            self.metering,
            self.credit,
            self.settlement.positions,
            self.settlement.unsettled_interval,
            self.settlement.tariffs,
            self.restrictions,
            self.rolled_interval,
            self.settlement.days.first_open_interval,
            self.settlement.days.read_rows,
        )

    def replace_clearing(self, clearing: Clearing) -> "State":
        """Also update the credit that it gives each site."""
        settlement = structs.replace(self.settlement, clearing=clearing)
        return structs.replace(self, settlement=settlement, credit=update_collateral(self.credit, clearing))

    def is_client(self, key: PublicKey) -> bool:
        """Whether `key` may connect: it is a member's, or that of a meter which may still have a backlog."""
        return self.roster.is_member(key) or key in self.metering.retired_meters


def create_state(genesis: Genesis) -> State:
    roster = Roster(genesis)
    return State(
        roster,
        genesis.fingerprint,
        create_membership(genesis),
        create_metering(roster.topology),
        GapMonitors(),
        CreditState(create_credit(get_base_collateral(roster.topology))),
        create_settlement(roster.topology),
        create_balancing(roster.topology),
        np.array([not card.is_shared_limit for card in genesis.sites], np.bool_),
        rolled_interval=genesis.first_interval - 1,
    )


def encode_state(state: State) -> bytes:
    return b"".join(list_snapshot_parts(state))


def list_snapshot_parts(state: State) -> SnapshotParts:
    """Encode everything but the root, which is derived from these bytes, and the genesis."""
    if state.solve is not None:
        raise ValueError(f"a state cannot be encoded while solve {state.solve.number} is open")
    return tuple(_iterate_parts(structs.replace(state, root=ZERO_DIGEST)))


def compute_checkpoint_root(district: Digest, parts: SnapshotParts) -> Digest:
    context = sha256()
    for part in parts:
        context.update(part)
    return hash_record(b"checkpoint", (district, context.digest()))


def verify_snapshot(district: Digest, data: bytes, state_root: Digest) -> None:
    if compute_checkpoint_root(district, (data,)) != state_root:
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


def _iterate_parts(value: Any) -> Iterator[bytes | memoryview]:
    """Yield the MessagePack encoding of `value`, in which each large array is a part that is not copied."""
    if isinstance(value, np.ndarray) and value.nbytes >= _MIN_SHARED_SIZE:
        dtype, shape, data = _describe_array(value)
        yield _encode_header(_ARRAY_TYPES, 3) + encode(dtype) + encode(shape) + _BIN32 + len(data).to_bytes(4)
        yield data
    elif isinstance(value, bytes) and len(value) >= _MIN_SHARED_SIZE:
        yield from (_BIN32 + len(value).to_bytes(4), value)
    elif isinstance(value, Record) and value.__struct_config__.tag is None:
        yield _encode_header(_ARRAY_TYPES, len(fields := structs.astuple(value)))
        for field in fields:
            yield from _iterate_parts(field)
    elif isinstance(value, dict) and _has_large_records(list(value.values())):
        yield _encode_header(_MAP_TYPES, len(value))
        for key, item in value.items():
            yield from (encode(key), *_iterate_parts(item))
    elif isinstance(value, tuple) and _has_large_records(value):
        yield _encode_header(_ARRAY_TYPES, len(value))
        for item in value:
            yield from _iterate_parts(item)
    else:
        yield msgspec.msgpack.encode(value, enc_hook=_encode_custom_value)


def _has_large_records(items: Sequence[Any]) -> bool:
    """Judge by the middle item. Small records, as a small district's pages, are quicker to encode at once."""
    if not 0 < len(items) < 1 << 16 or not isinstance(item := items[len(items) // 2], Record):
        return False
    return len(msgspec.msgpack.encode(item, enc_hook=_encode_custom_value)) >= _MIN_SHARED_SIZE


def _encode_header(types: tuple[int, int], length: int) -> bytes:
    return bytes([types[0] + length]) if length < 16 else bytes([types[1]]) + length.to_bytes(2)


def _encode_custom_value(value: object) -> object:
    if isinstance(value, Roster):
        return encode(value.members.changes)
    if isinstance(value, np.ndarray):
        return _describe_array(value)
    raise TypeError(f"the state holds a {type(value).__name__}, which has no canonical encoding")


def _describe_array(array: NDArray[Any]) -> tuple[str, tuple[int, ...], memoryview]:
    if array.dtype.kind not in "biu":
        raise TypeError(f"the state holds an array of {array.dtype}, which has no canonical encoding")
    dtype = array.dtype.newbyteorder("<")
    return dtype.str, array.shape, np.ascontiguousarray(array, dtype).reshape(-1).view(np.uint8).data
