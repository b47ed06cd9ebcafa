"""Submits the simulated meters' readings, and knows when they are finalized."""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Final

import numpy as np

from gridquorum.client import Client, SubmitResult, Verifier
from gridquorum.client.outbox import MAX_QUEUED_COUNT_PER_KEY
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import MARKET_COUNT
from gridquorum.simulation import control
from gridquorum.simulation.founding import District
from gridquorum.simulation.history import History
from gridquorum.simulation.launcher.checkpoint import Checkpoint
from gridquorum.simulation.launcher.energy import EnergyLog
from gridquorum.simulation.physics.district import PhysicalDistrict
from gridquorum.simulation.physics.meters import DueReading
from gridquorum.simulation.scenario import Scenario

# A meter's periodic reading, two at an interval's boundary, and two at a step.
MAX_READINGS_PER_STEP: Final = 5


class MeterFeed:
    """Meters share one connection per validator, which spreads them over the relays as their own would."""

    def __init__(
        self,
        scenario: Scenario,
        district: District,
        verifier: Verifier,
        on_drained: Callable[[], None],
        history: History,
        reading_period_ms: int,
    ) -> None:
        self._history = history
        self.physics = PhysicalDistrict(scenario, district, reading_period_ms)
        self.energy = EnergyLog(district.genesis)
        self.unsaved_count = self.broken_set_point_count = 0
        # Of the latest `advance`.
        self.time_ms = 0
        # Earlier readings are lost: the interrupted run may have submitted others for the same times.
        self._resume_time_ms = 0
        self._unsaved_counts = [0] * len(self.physics.meters)
        self._on_drained = on_drained
        keys = [site.meter for site in district.keys.sites[: verifier.committee.size]]
        self._clients = [Client(verifier, key, validator) for validator, key in enumerate(keys)]
        # A long halt produces more readings than a client queues.
        self._backlogs: list[deque[DueReading]] = [deque() for _ in self._clients]

    @property
    def is_connected(self) -> bool:
        return all(client.links.relay is not None for client in self._clients)

    @property
    def has_backlog(self) -> bool:
        return max(self._unsaved_counts) > MAX_READINGS_PER_STEP

    def restore(self, checkpoint: Checkpoint) -> None:
        self.physics.restore_state(checkpoint.physical_state)
        self.energy.restore_intervals(checkpoint.intervals, checkpoint.open_intervals)
        self._resume_time_ms = checkpoint.resume_time_ms
        self.broken_set_point_count = checkpoint.broken_set_point_count

    def advance(self, time_ms: int) -> None:
        self.time_ms = time_ms
        for reading in self.physics.advance(time_ms):
            if reading.time_ms < self._resume_time_ms:
                continue
            self._backlogs[reading.meter % len(self._clients)].append(reading)
            self.unsaved_count += 1
            self._unsaved_counts[reading.meter] += 1
        for index in range(len(self._clients)):
            self._submit_backlog(index)

    def adopt_set_points(self, changes: control.SetPointsChanged) -> None:
        self.broken_set_point_count += changes.broken_count
        for site, (first_interval, data) in changes.by_site.items():
            draw_w = np.frombuffer(data, "<i8").reshape(MARKET_COUNT, -1)
            self.physics.buildings.adopt_set_points(site, first_interval, draw_w)

    def close(self) -> None:
        for client in self._clients:
            client.close()

    def _submit_backlog(self, index: int) -> None:
        client, backlog = self._clients[index], self._backlogs[index]
        while backlog and client.outbox.queued_count < MAX_QUEUED_COUNT_PER_KEY:
            reading = backlog.popleft()
            self._history.add_entry(reading.entry)
            client.submit(reading.entry).add_done_callback(partial(self._handle_result, reading))

    def _handle_result(self, reading: DueReading, result: asyncio.Future[SubmitResult]) -> None:
        if result.cancelled():
            return
        self._history.add_receipt(reading.entry, result.result())
        if result.result().is_saved and isinstance(reading.entry.payload, Reading):
            self.energy.add_reading(reading.meter, reading.entry.payload)
        self.unsaved_count -= 1
        self._unsaved_counts[reading.meter] -= 1
        if self.unsaved_count == 0:
            self._on_drained()
        else:
            self._submit_backlog(reading.meter % len(self._clients))
