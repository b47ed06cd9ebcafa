"""What a run is asked to do, and how it reports progress."""

from dataclasses import dataclass
from pathlib import Path

from gridquorum.meter.policy import READING_PERIOD_MS
from gridquorum.protocol.blocks import Header
from gridquorum.simulation.channel import Address
from gridquorum.simulation.founding import District
from gridquorum.simulation.report import ProcessUsage, SolveReport


@dataclass(frozen=True)
class WorkerPlan:
    """The run waits at `listen_address` for this many workers, instead of starting its own."""

    listen_address: Address
    validator_worker_count: int
    site_worker_count: int


@dataclass(frozen=True)
class RunOptions:
    """The run ends after `solve_count` solves or `minute_count` simulated minutes, whichever is set."""

    output_directory: Path
    validator_count: int
    solve_count: int | None = None
    minute_count: float | None = None
    min_round_count: int = 0
    workers: WorkerPlan | None = None
    records_history: bool = False
    # Skip no time until timed faults have ended and their validators vote again, so faults never add up.
    awaits_recovery: bool = False
    # Continue the run in `output_directory` from its checkpoint.
    resumes: bool = False
    reading_period_ms: int = READING_PERIOD_MS
    # The clock skips at most this much at a time, and each skip gives at least one block.
    max_step_ms: int = READING_PERIOD_MS
    # For long runs: the last two of this many solves get files, and one of this many heights is compared.
    sample_spacing: int = 1
    # Of the heights at which the replicas are compared, if that is not `sample_spacing`.
    replica_spacing: int | None = None
    # It costs two local solves per site and day after the run, which benchmarks do not need.
    reports_savings: bool = False
    # It costs a final run of each open day after the run.
    reports_bills: bool = False
    # Use active sets at any size, and in the rounds that `min_round_count` forces.
    forces_active_sets: bool = False
    # After this much wall time from the first solve on, the run ends as in a halt.
    timeout_s: float | None = None
    # At its end, the run waits this long for the validators that have returned to get their clients back.
    reconnection_timeout_s: float = 0.0
    # Validators with an even index verify with libsodium, even if the extra `simd` is installed.
    mixes_verifiers: bool = False


class RunListener:
    """The base class ignores everything."""

    def handle_message(self, text: str) -> None:
        """A phase of the run, or an event, has begun or ended."""

    def handle_district(self, district: District) -> None:
        """The district is ready, and its first solve is next."""

    def handle_header(self, header: Header) -> None:
        pass

    def handle_solve(self, solve: SolveReport) -> None:
        pass

    def handle_usage(
        self, minute: float, validators: list[ProcessUsage], site_hosts: list[ProcessUsage]
    ) -> None:
        """Called once per simulated hour, while the district is idle."""
