"""Saves a controller's record, and publishes the set-points that it gives once it is durable."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.local_io.tasks import report_error
from gridquorum.site.control.messages import SetPoints
from gridquorum.site.control.records import RecordWriter, SiteRecord


class StateSaver:
    """All changes during one write share the next, so that a burst of inputs causes no backlog.

    An error goes to the loop's exception handler, and to everyone who waits.
    """

    def __init__(
        self,
        directory: Path,
        disk: DiskThread,
        capture_state: Callable[[], tuple[SiteRecord, SetPoints]],
        on_saved: Callable[[SetPoints], None],
    ) -> None:
        self._writer, self._disk = RecordWriter(directory), disk
        self._capture_state, self._on_saved = capture_state, on_saved
        self._latest_save: asyncio.Task[None] | None = None
        # Whether `_latest_save` has yet to capture the state.
        self._is_save_due = False
        # The loop's time at which the write in progress has begun.
        self._write_start_s: float | None = None

    @property
    def write_duration_s(self) -> float:
        """Of the write in progress; 0 without one."""
        return 0.0 if self._write_start_s is None else asyncio.get_running_loop().time() - self._write_start_s

    def request_save(self) -> None:
        if not self._is_save_due:
            self._is_save_due = True
            self._latest_save = asyncio.create_task(self._save_state(self._latest_save))
            self.call_when_saved(lambda: None)

    def call_when_saved(self, callback: Callable[[], None]) -> None:
        """Call `callback` once the latest requested save is durable."""

        def finish(save: asyncio.Task[None]) -> None:
            if save.cancelled():
                return
            if (error := save.exception()) is not None:
                report_error("saving the site's record failed", error)
            else:
                callback()

        if self._latest_save is None:
            callback()
        else:
            self._latest_save.add_done_callback(finish)

    async def wait_until_saved(self) -> None:
        """Return once every change so far, and every earlier operation of the disk thread, is durable."""
        if self._latest_save is not None:
            await asyncio.shield(self._latest_save)
        await self._disk.wait_until_saved()

    def close(self) -> None:
        """Start the write of an unsaved change. Closing the disk thread waits for it."""
        if self._latest_save is not None:
            self._latest_save.cancel()
        if self._is_save_due:
            self._disk.start_operation(self._writer.prepare_write(self._capture_state()[0]))

    async def _save_state(self, previous_save: asyncio.Task[None] | None) -> None:
        if previous_save is not None:
            await previous_save
        self._is_save_due = False
        record, set_points = self._capture_state()
        self._write_start_s = asyncio.get_running_loop().time()
        await self._disk.run_operation(self._writer.prepare_write(record))
        self._write_start_s = None
        self._on_saved(set_points)
