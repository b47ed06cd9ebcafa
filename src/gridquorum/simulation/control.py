"""The messages between the launcher and its workers, validators and site hosts.

The launcher sends requests, and gets one Reply to each, in order. Everything else that it receives is a
notification. Messages are data only. Validators import this module, so it must not import `site`.
"""

from enum import StrEnum

import msgspec

from gridquorum.common.device_state import State
from gridquorum.protocol.genesis import Genesis
from gridquorum.validator.node import NodeStatus

# By the device index of a fleet, and by the key of a stay: the kWh that it has received.
FleetEnergies = dict[int, dict[str, float]]


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Role(StrEnum):
    VALIDATOR = "validator"
    SITES = "sites"


# The first message of a connection.


class WorkerHello(Message, frozen=True):
    """A restarted worker is recognized by its role, host and data directory."""

    role: Role
    host: str
    data_directory: str
    core_count: int


class ProcessHello(Message, frozen=True):
    role: Role
    index: int
    # From the request that started the process.
    boot: int


# Requests to a worker.


class ReservePorts(Message, frozen=True):
    """The worker chooses a free port for each 0."""

    ports: tuple[int, ...]


class Disk(StrEnum):
    """What a validator finds in its data directory."""

    INITIALIZED = "initialized"
    INTACT = "intact"
    WIPED = "wiped"
    ROLLED_BACK = "rolled_back"


class StartValidator(Message, frozen=True):
    index: int
    boot: int
    genesis: Genesis
    signing_seed: bytes
    tls_seed: bytes
    disk: Disk
    may_use_simd: bool = True


class Signal(StrEnum):
    KILL = "SIGKILL"
    PAUSE = "SIGSTOP"
    RESUME = "SIGCONT"


class SignalValidator(Message, frozen=True):
    index: int
    signal: Signal


class CopyDisk(Message, frozen=True):
    """Keep the copy that Disk.ROLLED_BACK restores."""

    index: int


class WipeDisk(Message, frozen=True):
    """Remove the data directory of a validator that has been killed."""

    index: int


class StartSiteHost(Message, frozen=True):
    index: int
    # An encoded SiteHostSetup.
    setup: bytes


class Stop(Message, frozen=True):
    pass


WorkerRequest = ReservePorts | StartValidator | SignalValidator | CopyDisk | WipeDisk | StartSiteHost | Stop


# Requests to a validator or a site host.


class Ping(Message, frozen=True):
    pass


class SetClock(Message, frozen=True):
    """Simulated time minus the receiver's monotonic time. The first one starts the validator or the sites."""

    offset_ms: float
    max_time_ms: float


class GetStatus(Message, frozen=True):
    pass


class GetUsage(Message, frozen=True):
    pass


class GetBills(Message, frozen=True):
    pass


class StartFault(Message, frozen=True):
    event: int
    mode: str
    sites: tuple[int, ...]
    # All that the event hits.
    validators: tuple[int, ...] = ()
    # If set, the validator waits at this phase for the launcher to apply `mode`.
    phase: str | None = None
    # The bidding keys of `sites`, if they collude.
    site_seeds: tuple[bytes, ...] = ()


class StartEvent(Message, frozen=True):
    event: int


class EndEvent(Message, frozen=True):
    event: int


class GetDeviceStates(Message, frozen=True):
    solve: int


class GetPlannerStates(Message, frozen=True):
    interval: int


class CompareCosts(Message, frozen=True):
    """`day` counts from 0 at the scenario's start."""

    day: int


class HashReplica(Message, frozen=True):
    """Read and verify what `validator` serves to an auditor at `height` and every `spacing` heights below."""

    validator: int
    height: int
    spacing: int


class StartHistory(Message, frozen=True):
    """`offset_ms` is the history's time minus the receiver's monotonic time."""

    offset_ms: float


class StopHistory(Message, frozen=True):
    """Answered with Usage, after the last HistoryRecords."""


ProcessRequest = (
    Ping
    | SetClock
    | GetStatus
    | GetUsage
    | GetBills
    | StartFault
    | StartEvent
    | EndEvent
    | GetDeviceStates
    | GetPlannerStates
    | CompareCosts
    | HashReplica
    | StartHistory
    | StopHistory
)


# Results.


class Ports(Message, frozen=True):
    ports: tuple[int, ...]


class ValidatorStatus(Message, frozen=True):
    node: NodeStatus
    # When the market next needs a block, even without entries.
    due_time_ms: int


class SiteHostStatus(Message, frozen=True):
    unconnected_site_count: int
    # The entries without a receipt, and the rows that have yet to become set-points.
    pending_count: int
    # Those that a site dials, and to which it has no connection.
    unconnected_validators: frozenset[int]


class Usage(Message, frozen=True):
    """Since the process started. Only validators have the fields with defaults."""

    cpu_seconds: float
    memory_bytes: int
    peak_memory_bytes: int
    sent_bytes: int = 0
    received_bytes: int = 0
    round_count: int = 0
    stage_totals_ms: dict[str, float] = {}


DeviceState = dict[str, float | bool | str | None]


class CorrectionInputs(msgspec.Struct, frozen=True):
    """What a site's first values depend on in a correction, besides its devices' states."""

    # Of the first interval, the part that is planned, and by market the part of the mean that is fixed.
    fraction: float
    uncontrolled_kw: list[float]
    # Only for the grid connection: what it keeps free of its export limit, and of its import limit.
    margins_kw: list[float]


class DeviceStates(Message, frozen=True):
    by_site: dict[int, list[DeviceState]]
    corrections: dict[int, CorrectionInputs]


class ProjectedStates(Message, frozen=True):
    by_site: dict[int, list[State]]
    # Each site's encoded `DayPlan` records.
    day_plans: dict[int, list[bytes]]
    fleet_energies: dict[int, FleetEnergies]


class MemberCosts(msgspec.Struct, frozen=True):
    site: int
    cost: float
    standalone_cost: float
    # Little-endian float32 by interval modulo a day: the draw, the standalone draw and the congestion price.
    series: bytes


class ComparedCosts(Message, frozen=True):
    members: list[MemberCosts]


class ReplicaHash(Message, frozen=True):
    """`error` says why the replica could not be read, and then the digests are empty."""

    content_digest: bytes = b""
    block_digest: bytes = b""
    state_root: bytes = b""
    error: str | None = None


# A site, a LineKind, a market and an amount in micros.
BillLine = tuple[int, int, int | None, int]


class DayBills(msgspec.Struct, frozen=True):
    first_interval: int
    end_interval: int
    # Otherwise the day is projected; see `bills.py`.
    is_final: bool
    lines: list[BillLine]


class Bills(Message, frozen=True):
    days: list[DayBills]


Result = (
    Ports
    | ValidatorStatus
    | SiteHostStatus
    | Usage
    | DeviceStates
    | ProjectedStates
    | ComparedCosts
    | ReplicaHash
    | Bills
    | None
)


class Reply(Message, frozen=True):
    monotonic_ms: float
    result: Result


# Notifications. Times are on the sender's monotonic clock.


class ProcessExit(Message, frozen=True):
    """A process ended without a request to end it."""

    description: str


class SolveFinalized(Message, frozen=True):
    """A validator has finalized the first or the last block of a solve."""

    solve: int
    is_end: bool
    monotonic_ms: float


class RowsHeld(Message, frozen=True):
    """When each site came to hold its verified row."""

    solve: int
    monotonic_ms_by_site: dict[int, float]


class SetPointsChanged(Message, frozen=True):
    """By site, a first interval, and its draw from then on: little-endian int64 W by market and interval."""

    by_site: dict[int, tuple[int, bytes]]
    # How many set-points their plant has refused since the last such message.
    broken_count: int = 0


class PhaseReached(Message, frozen=True):
    event: int
    validator: int


class HistoryRecords(Message, frozen=True):
    data: bytes


Notification = ProcessExit | SolveFinalized | RowsHeld | SetPointsChanged | PhaseReached | HistoryRecords
