"""What the launcher needs to resume a run. The validators and the sites' solve files resume from their disks.

To the ledger a resumed run is a district-wide outage, which ends shortly after `end_time_ms`.
"""

from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.rules import RULES_VERSION, describe_rules
from gridquorum.simulation.launcher.energy import OpenIntervals
from gridquorum.simulation.launcher.output import CHECKPOINT_FILE_NAME
from gridquorum.simulation.physics.district import PhysicalState
from gridquorum.simulation.report import EventReport, FlagReport, IntervalReport, SolveReport
from gridquorum.simulation.site_setup import PlannerStates

# Covers the wall-clock time that a solve can add to `end_time_ms`.
RESUME_DELAY_MS: Final = 120_000


class Checkpoint(msgspec.Struct, frozen=True, kw_only=True):
    """The state of an idle district."""

    secret_seed: bytes
    district: Digest
    ports: list[int]
    # The clock is not advanced past this time before the next checkpoint is durable.
    end_time_ms: int
    header: Header
    planner_states: PlannerStates
    physical_state: PhysicalState
    solves: list[SolveReport]
    events: list[EventReport]
    flags: list[FlagReport]
    intervals: list[IntervalReport]
    # Site, reason and count.
    rejection_counts: list[tuple[int | None, int, int]]
    # The default lets `read_checkpoint` name the release of an earlier checkpoint.
    open_intervals: OpenIntervals = msgspec.field(default_factory=lambda: OpenIntervals({}, {}))
    broken_set_point_count: int = 0

    @property
    def resume_time_ms(self) -> int:
        return self.end_time_ms + RESUME_DELAY_MS


def write_checkpoint(output_directory: Path, checkpoint: Checkpoint) -> None:
    replace_file(output_directory / CHECKPOINT_FILE_NAME, msgspec.msgpack.encode(checkpoint), PRIVATE_MODE)


def read_checkpoint(output_directory: Path) -> Checkpoint:
    path = output_directory / CHECKPOINT_FILE_NAME
    try:
        checkpoint = msgspec.msgpack.decode(path.read_bytes(), type=Checkpoint)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}; a run can resume only after its first solve") from error
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error
    if (version := checkpoint.header.rules_version) != RULES_VERSION:
        raise InputError(f"{path}: the run has other rules; resume it with {describe_rules(version)}")
    return checkpoint
