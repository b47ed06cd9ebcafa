"""Decides when a checkpoint is written, and moves state between it and the launcher's parts."""

import copy
from pathlib import Path

from msgspec import structs

from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation import control
from gridquorum.simulation.launcher.checkpoint import Checkpoint, write_checkpoint
from gridquorum.simulation.launcher.recorder import Recorder
from gridquorum.simulation.site_setup import PlannerStates


class Checkpointer:
    def __init__(self, output_directory: Path, secret_seed: bytes, recorder: Recorder) -> None:
        self._output_directory, self._secret_seed, self._recorder = output_directory, secret_seed, recorder
        self._checkpoint: Checkpoint | None = None

    def restore(self, checkpoint: Checkpoint) -> None:
        recorder, restored = self._recorder, copy.deepcopy(checkpoint)
        recorder.restore(restored)
        recorder.meters.restore(restored)
        recorder.injector.restore(restored.events, recorder.height)
        # If this run is interrupted too, the next one must use later times and sequence numbers again.
        physical_state = recorder.meters.physics.get_state()
        self._write(
            structs.replace(checkpoint, end_time_ms=checkpoint.resume_time_ms, physical_state=physical_state)
        )

    async def save(self, time_ms: int, is_idle: bool) -> None:
        """Call before the clock is advanced to `time_ms`. Writes once per solve and per interval."""
        saved, recorder = self._checkpoint, self._recorder
        end_time_ms = -(-time_ms // INTERVAL_MS) * INTERVAL_MS
        is_new = len(recorder.solves) > (len(saved.solves) if saved else 0)
        if is_idle and is_new and (checkpoint := await self._create_checkpoint(end_time_ms)):
            self._write(checkpoint)
        elif saved and end_time_ms > saved.end_time_ms:
            self._write(structs.replace(saved, end_time_ms=end_time_ms))

    async def _create_checkpoint(self, end_time_ms: int) -> Checkpoint | None:
        """Return None if a solve has begun meanwhile."""
        recorder, meters = self._recorder, self._recorder.meters
        interval = recorder.clock.get_time_ms() // INTERVAL_MS
        request = control.GetPlannerStates(interval + 1)
        results = await recorder.fleet.ask_site_hosts(request, control.ProjectedStates)
        if recorder.header is None or recorder.is_solve_open or recorder.is_recording:
            return None
        states = {site: item for result in results.values() for site, item in result.by_site.items()}
        day_plans = {site: item for result in results.values() for site, item in result.day_plans.items()}
        fleets = {site: item for result in results.values() for site, item in result.fleet_energies.items()}
        physical_state = meters.physics.get_state()
        meters.energy.close_intervals(physical_state.time_ms // INTERVAL_MS, recorder.output)
        return Checkpoint(
            secret_seed=self._secret_seed,
            district=recorder.genesis.fingerprint,
            ports=[card.port for card in recorder.genesis.validators],
            end_time_ms=end_time_ms,
            header=recorder.header,
            planner_states=PlannerStates(request.interval, states, day_plans, fleets),
            physical_state=physical_state,
            solves=list(recorder.solves),
            events=list(map(copy.copy, recorder.injector.reports)),
            flags=list(recorder.flags),
            intervals=list(meters.energy.intervals),
            open_intervals=meters.energy.get_open_intervals(),
            broken_set_point_count=meters.broken_set_point_count,
            rejection_counts=[(*key, count) for key, count in recorder.rejection_counts.items()],
        )

    def _write(self, checkpoint: Checkpoint) -> None:
        write_checkpoint(self._output_directory, checkpoint)
        self._checkpoint = checkpoint
