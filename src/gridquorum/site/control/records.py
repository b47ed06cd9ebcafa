"""What a site remembers across a restart, apart from its forecast and queued readings."""

import sys
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from gridquorum.common.device_state import RampProgress, State
from gridquorum.config.delta_files import DeltaFileWriter, read_delta_file
from gridquorum.protocol.changes import AppliedChange, ParameterChange
from gridquorum.protocol.encoding import PowerVector, PublicKey, decode_power_vector
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.outcome import RestPower
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.stored_parameters import replace_parameters
from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, INTERVAL_MS, Int64Array
from gridquorum.site.control.messages import Trips
from gridquorum.site.fleet.stays import FleetState
from gridquorum.site.planner import rotate_profile
from gridquorum.site.specification import Device, Sessions

FILE_NAME: Final = "devices.json"
# The clock may pass a boundary between its step ahead and its step back.
EARLIER_CHECKPOINT_COUNT: Final = 2
_KIND: Final = "site state"


class Commitment(msgspec.Struct, frozen=True):
    """A verified row. It applies from `binding_interval` until a later one does."""

    height: int
    solve: int
    first_interval: int
    binding_interval: int
    power_w: PowerVector
    # If a correction binds from its own interval: by market, the power that achieves the row's mean.
    rest_power_w: tuple[int, ...] | None = None
    # The row's `rest`, only for a grid connection with other devices. Its `rest_power_w` is the mean.
    grid_rest: RestPower | None = None
    # Whether the site is known to have signed it, and was not held.
    is_bid: bool = False

    @property
    def end_interval(self) -> int:
        return self.first_interval + HORIZON

    def compute_power_w(self, first_interval: int) -> Int64Array:
        """Return the power that is due from `first_interval` on. Past the row's end it repeats daily."""
        power_w = rotate_profile(decode_power_vector(self.power_w), first_interval - self.first_interval)
        if self.rest_power_w is not None and first_interval == self.binding_interval:
            power_w[:, 0] = self.rest_power_w
        return power_w


class CorrectionBid(msgspec.Struct, frozen=True):
    """Tells the power that a correction's row stands for, with what only the site knows, such as outages."""

    solve: int
    # The part of the interval that it plans, and by market the part of the mean that it cannot change.
    fraction: float
    uncontrolled_w: tuple[int, ...]

    def compute_rest_power_w(self, mean_w: Int64Array) -> tuple[int, ...]:
        return tuple(round(item / self.fraction) for item in (mean_w - self.uncontrolled_w).tolist())


class TimedControls(msgspec.Struct, frozen=True):
    controls_kw: dict[str, float]
    expiry_ms: int
    start_ms: int = 0
    # An override's, if its sender has set one.
    id: str | None = None


class IssuedControls(msgspec.Struct, frozen=True):
    """Set-points that were in force in a part of one interval."""

    start_ms: int
    end_ms: int
    controls_kw: list[float]


class WrittenSetPoint(msgspec.Struct, frozen=True):
    is_on: bool
    # If it is on, the end of the device's revert timeout. Otherwise the time of the write.
    end_ms: int


class DeviceRecord(msgspec.Struct):
    type_name: str
    # At the point of the site record's `interval` when `elapsed_fraction` of it had passed.
    state: State = None
    elapsed_fraction: float = 0.0
    # By control, and by interval from the site record's on.
    planned_kw: list[list[float]] = []
    # Of the latest report of `in_service`. Each report has the time of the sender's clock.
    measured_ms: int = 0
    # The latest measurement that had a state, and its time.
    measured_state: tuple[float, int] | None = None
    is_in_service: bool = True
    # Out of service: the first interval for which plans count on the device again.
    return_interval: int | None = None
    # None while those of the device file apply.
    sessions: Sessions | None = None
    override: TimedControls | None = None
    # Set while a hard temperature limit is enforced. From its expiry on, the projected state can end it.
    protection: TimedControls | None = None
    # It stays in use while the forecast lacks a column of the device file's newer one.
    definition: Device | None = None
    # Of the latest report of `sessions`.
    sessions_ms: int = 0
    # Oldest first, as far back as a measurement can still be dated.
    issued: list[IssuedControls] = []
    # Out of service: the set-points that were in force between the trip and its report.
    missed: list[IssuedControls] = []
    # What a charger's latest session had received at its latest measurement, change or window's end.
    session_kwh: float = 0.0
    # Set while the device leaves its plan to keep the site's limit.
    adjustment: TimedControls | None = None
    # Whether the agent, and not a report, has taken the device out of service. Only then may it end that.
    is_outage_detected: bool = False
    # Those in which `planned_kw` is below the forecast that it was made from. None in a record of 0.4.0.
    curtailed_intervals: list[int] | None = None
    # Of on/off plant that the agent itself controls: the latest set-point that has reached it.
    written: WrittenSetPoint | None = None
    # Of a generator with a ramp, at the start of the last correction.
    ramp_progress: RampProgress | None = None

    def sum_issued_kwh(self, start_ms: int) -> float:
        """Return the energy of the first control's set-points since `start_ms`."""
        energies = (
            item.controls_kw[0] * max(item.end_ms - max(item.start_ms, start_ms), 0) for item in self.issued
        )
        return sum(energies) * INTERVAL_HOURS / INTERVAL_MS

    @property
    def report_times_ms(self) -> tuple[int, int, int]:
        """Of the latest state, `in_service` and `sessions`, which may have different senders."""
        return (
            0 if self.measured_state is None else self.measured_state[1],
            self.measured_ms,
            self.sessions_ms,
        )


class FleetRecord(msgspec.Struct):
    state: FleetState | None = None
    trips: Trips = ()
    # Of the latest reports, by the sender's clock.
    vehicles_ms: int = 0
    trips_ms: int = 0


class Checkpoint(msgspec.Struct, frozen=True):
    """The states and plans before a change of the time that a step of the clock may undo."""

    interval: int
    # Of the latest commitment then.
    height: int
    devices: dict[str, DeviceRecord]
    devices_digest: bytes


class SiteRecord(msgspec.Struct):
    # Both are None until the site first plans.
    origin_interval: int | None = None
    interval: int | None = None
    commitments: list[Commitment] = []
    devices: dict[str, DeviceRecord] = {}
    # Of the specification for which the devices' plans were made.
    devices_digest: bytes = b""
    # Whether an input has changed so much since the latest solve that it should not wait for the next roll.
    needs_solve: bool = False
    # Whether such an input has taken a device out of service, or has changed its return.
    has_new_outage: bool = False
    # The site has missed no schedule up to this height that still binds.
    complete_height: int = 0
    # From before a large step that no schedule has confirmed.
    checkpoint: Checkpoint | None = None
    # Devices whose set-points a broker may still retain.
    removed_names: list[str] = []
    # The most sites that the district is known to have had.
    site_count: int = 0
    # If the site has left the district: the first interval in which no schedule applies to it.
    exit_interval: int | None = None
    # Those that the agent has read from the ledger.
    parameter_changes: list[AppliedChange] = []
    # The records of devices that are in the device file, but cannot be planned until a forecast arrives.
    pending_devices: dict[str, DeviceRecord] = {}
    # From before the latest advances of `interval`, oldest first. A restart loses the planner's history.
    earlier_checkpoints: list[Checkpoint] = []
    # Of the latest correction in which the site may have bid.
    correction_bid: CorrectionBid | None = None
    # Of a grid connection: the latest corrected interval, and its `compute_mean_offset_kw`.
    correction_offset: tuple[int, float] | None = None
    # Of the site's meters that the agent has read from the ledger.
    meter_keys: set[PublicKey] = set()
    # The bidding key that has first named the site's MQTT session, which outlasts that key.
    session_key: PublicKey | None = None
    # The time from which the clock has stepped back, and by device index the state and elapsed fraction then.
    rewound: tuple[int, dict[int, tuple[State, float]]] | None = None
    # By interval of the last day, and by device: its state and elapsed fraction when the time left that.
    earlier_states: dict[int, dict[str, tuple[State, float]]] = {}
    # A grid connection's terms for its latest published bid, if they differ from those of that solve's first.
    revised_tariff: Tariff | None = None
    # Of the latest committed bid: its first interval, and by switchable device a 0 or 1 for each interval.
    bid_patterns: tuple[int, dict[str, str]] = (0, {})
    # By the name of an `ev_fleet` device.
    fleets: dict[str, FleetRecord] = {}
    # The height of the latest correction, and the local meter less the set-points before it, in kW.
    corrected_deviation: tuple[int, float] = (0, 0.0)
    # The interval in which the site has first planned, until a row for it shows what its on/off plant does.
    unknown_plant_interval: int | None = None

    @property
    def height(self) -> int:
        """Of the latest commitment; 0 if there is none."""
        return self.commitments[-1].height if self.commitments else 0

    def set_pending_devices(self, names: Collection[str]) -> None:
        """Keep the records of `names`, and discard those of other pending devices."""
        records = self.pending_devices | self.devices
        self.pending_devices = {name: item for name, item in records.items() if name in names}

    def is_step_undone(self, interval: int) -> bool:
        """Whether a change of the time to `interval` is a step back into the day of the checkpoint."""
        checkpoint = self.checkpoint
        if checkpoint is None or self.interval is None or checkpoint.interval <= self.interval <= interval:
            return False
        return 0 <= interval - checkpoint.interval <= HORIZON and interval != self.interval + 1

    def follow_clock_step(self, interval: int) -> None:
        """Keep or restore a checkpoint, so that a wrong clock leaves no trace once it is corrected."""
        if self.checkpoint is not None and self.is_step_undone(interval):
            self._restore_checkpoint(self.checkpoint)
            self.checkpoint = None
        elif self.interval and not 0 <= interval - self.interval <= HORIZON:
            earlier = [item for item in self.earlier_checkpoints if 0 <= interval - item.interval <= HORIZON]
            if earlier and interval < self.interval:
                self._restore_checkpoint(earlier[-1])
                return
            if self.checkpoint is None:
                self.checkpoint = self._create_checkpoint(self.interval)
            if interval < self.interval:
                self._restore_states(interval)

    def add_earlier_checkpoint(self, interval: int) -> None:
        """Call when the devices' records are those of `interval`, and the time leaves that."""
        earlier = [item for item in self.earlier_checkpoints if item.interval < interval]
        self.earlier_checkpoints = [*earlier, self._create_checkpoint(interval)][-EARLIER_CHECKPOINT_COUNT:]
        self.earlier_states = {
            key: states for key, states in self.earlier_states.items() if 0 < interval - key < HORIZON
        }
        self.earlier_states[interval] = {
            name: (item.state, item.elapsed_fraction)
            for name, item in self.devices.items()
            if item.state is not None
        }

    def restore_outages(self, interval: int) -> None:
        """After a step back to `interval`, restore the outages that only the later time has ended."""
        for checkpoint in self.earlier_checkpoints:
            for name, device in self.devices.items():
                old = checkpoint.devices.get(name, device)
                if old.measured_ms == device.measured_ms and (old.return_interval or 0) > interval:
                    device.is_in_service, device.return_interval = False, old.return_interval

    def find_commitment(self, interval: int) -> Commitment | None:
        begun = [item for item in self.commitments if item.binding_interval <= interval]
        return begun[-1] if begun and interval < self.get_end_interval(begun[-1]) else None

    def repeat_row(self, interval: int) -> Int64Array | None:
        """Return the latest row that has bound by `interval`, repeated daily from there."""
        begun = [item for item in self.commitments if item.binding_interval <= interval]
        return begun[-1].compute_power_w(interval) if begun else None

    def get_end_interval(self, commitment: Commitment) -> int:
        return min(commitment.end_interval, self.exit_interval or commitment.end_interval)

    def compute_parameters(self, genesis: Genesis, time_ms: int = sys.maxsize) -> MarketParameters:
        """Return the district's parameters at `time_ms`, by default the latest."""
        parameters = genesis.parameters
        for item in self.parameter_changes:
            if item.time_ms <= time_ms and isinstance(item.change, ParameterChange):
                parameters = replace_parameters(parameters, item.change.values)
        return parameters

    def _create_checkpoint(self, interval: int) -> Checkpoint:
        devices = {name: replace(item, definition=None) for name, item in self.devices.items()}
        return Checkpoint(interval, self.height, devices, self.devices_digest)

    def _restore_states(self, interval: int) -> None:
        """Undo the projections beyond `interval`. The plans are then rebuilt from the commitments."""
        if not (earlier := [key for key in self.earlier_states if 0 <= interval - key <= HORIZON]):
            return
        self.interval, self.devices_digest = max(earlier), b""
        for name, state in self.earlier_states[self.interval].items():
            if (device := self.devices.get(name)) and max(device.report_times_ms) // INTERVAL_MS <= interval:
                device.state, device.elapsed_fraction = state

    def _restore_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Inputs that were confirmed since then stay in force."""
        self.interval = checkpoint.interval
        self.devices_digest = checkpoint.devices_digest if checkpoint.height == self.height else b""
        for name, current in self.devices.items():
            if (old := checkpoint.devices.get(name)) is None or old.type_name != current.type_name:
                continue
            if old.report_times_ms == current.report_times_ms:
                self.devices[name] = replace(
                    old,
                    override=current.override,
                    adjustment=current.adjustment,
                    written=None,
                    definition=current.definition,
                )
            else:
                current.planned_kw, current.curtailed_intervals = old.planned_kw, old.curtailed_intervals


def read_site_record(directory: Path) -> SiteRecord:
    return read_delta_file(directory / FILE_NAME, _KIND).decode_content(SiteRecord)


class RecordWriter:
    def __init__(self, directory: Path) -> None:
        self._file = DeltaFileWriter(directory / FILE_NAME, _KIND)

    def prepare_write(self, record: SiteRecord) -> Callable[[], None]:
        """Return a function that stores `record` as it is now. Call those in order."""
        return partial(self._file.write_content, msgspec.json.encode(record))


def write_site_record(directory: Path, record: SiteRecord) -> None:
    RecordWriter(directory).prepare_write(record)()
