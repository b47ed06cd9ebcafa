"""Wraps methods of the product, so that each process that a simulation's worker forks writes a trace."""

import asyncio
import threading
import time
from functools import wraps

from benchmarks.timeline.trace import Activity, Event, Tracer
from gridquorum.network.connection import TlsConnection
from gridquorum.simulation.worker.controlled import ControlledProcess
from gridquorum.storage.disk import FileDisk
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.effects import JobKind
from gridquorum.validator.hosting.workers import Workers
from gridquorum.validator.stages import Stage, StageTimes

EVENT_BY_STAGE = {
    Stage.BATCH: Event.BATCH_SENT,
    Stage.COLLECTION: Event.BIDS_COLLECTED,
    Stage.PREDICTION: Event.EXECUTED,
    Stage.PROPOSAL: Event.EXECUTED,
    Stage.EXECUTION: Event.EXECUTED,
    Stage.NOTARIZE_VOTE: Event.VOTE_SENT,
}
NO_ROUND = (0, 0)


def wrap_method(owner, name):
    """The decorated function gets the original method as its first argument."""
    method = getattr(owner, name)
    return lambda hook: setattr(
        owner, name, wraps(method)(lambda *args, **kwargs: hook(method, *args, **kwargs))
    )


class Hooks:
    def __init__(self, trace_directory):
        self._tracer = None
        self._round = NO_ROUND
        self._is_collected = False
        # That of the tip, which the stages are of. After an early opening, `_round` is the next one.
        self._tip_round = NO_ROUND
        self._queued_events = set()

        @wrap_method(ControlledProcess, "__init__")
        def start_trace(method, process, hello):
            method(process, hello)
            self._tracer = Tracer(trace_directory / f"{hello.role}-{hello.index}.trace", process.clock)

        @wrap_method(TlsConnection, "_write")
        def time_write(method, *args):
            start_s = time.thread_time()
            method(*args)
            self._tracer.add_sending(1000 * (time.thread_time() - start_s))

    def trace_validator(self):
        def time_disk_operation(method, *args):
            if self._tracer is None or threading.current_thread() is not threading.main_thread():
                return method(*args)
            self._tracer.change_pending(Activity.DISK, 1)
            try:
                return method(*args)
            finally:
                self._tracer.change_pending(Activity.DISK, -1)

        for name in ("write", "sync", "sync_directory"):
            wrap_method(FileDisk, name)(time_disk_operation)

        @wrap_method(Workers, "start_job")
        def time_job(method, workers, job, finish):
            activity = Activity.DISK if job.kind in (JobKind.WRITE, JobKind.SYNC) else Activity.OWN_THREADS
            self._tracer.change_pending(activity, 1)
            method(workers, job, lambda *args: (self._tracer.change_pending(activity, -1), finish(*args)))

        def record_round(method, dissemination, *args):
            method(dissemination, *args)
            self._tip_round = dissemination.collection.round_id if dissemination.collection else NO_ROUND
            collection = dissemination.early_collection or dissemination.collection
            self._open_round(Event.ROUND_OPENED, collection.round_id if collection else NO_ROUND)

        for name in ("open_round", "open_early_round"):
            wrap_method(Dissemination, name)(record_round)

        @wrap_method(StageTimes, "mark")
        def record_stage(method, stage_times, stage):
            method(stage_times, stage)
            if stage is Stage.COLLECTION and self._tip_round != self._round:
                return
            is_repeated = stage is Stage.COLLECTION and self._is_collected
            self._is_collected |= stage is Stage.COLLECTION
            if stage in EVENT_BY_STAGE and self._round != NO_ROUND and not is_repeated:
                self._tracer.add_event(EVENT_BY_STAGE[stage], *self._round)

    def trace_sites(self):
        # A validator's process does not load the sites' code.
        from gridquorum.simulation.worker.simulated_site import SimulatedSite
        from gridquorum.simulation.worker.site_host import SiteHost
        from gridquorum.site.agent_store import SolveRecorder

        @wrap_method(SimulatedSite, "_handle_change")
        def record_request(method, site):
            solve = site.client.request and site.client.request.header.outcome.open_solve
            if solve and (solve.solve, solve.round) > self._round:
                self._open_round(Event.REQUEST_RECEIVED, (solve.solve, solve.round))
            method(site)

        @wrap_method(SimulatedSite, "submit_bid")
        def record_bid(method, site, entry, request):
            method(site, entry, request)
            solve = request.header.outcome.open_solve
            self._queue_event(Event.BID_SENT, solve.solve, solve.round)

        @wrap_method(SiteHost, "_record_row")
        def record_row(method, host, site, row):
            method(host, site, row)
            if schedule := row.header.outcome.schedule:
                self._queue_event(Event.ROW_HELD, schedule.solve, 0)

        @wrap_method(SolveRecorder, "record_solve")
        def time_sync(method, *args):
            self._tracer.change_pending(Activity.DISK, 1)
            future = method(*args)
            future.add_done_callback(lambda _: self._tracer.change_pending(Activity.DISK, -1))
            return future

    def _open_round(self, event, round_id):
        if round_id != self._round:
            self._round, self._is_collected = round_id, False
            self._tracer.add_event(event, *round_id)

    def _queue_event(self, *event):
        """One record for all the sites that an iteration of the loop serves."""
        if event not in self._queued_events:
            self._queued_events.add(event)
            asyncio.get_running_loop().call_soon(self._write_event, event)

    def _write_event(self, event):
        self._queued_events.remove(event)
        self._tracer.add_event(*event)
