"""Checks signatures in worker processes. A thread would wait for the GIL after each check.

A worker has no state. If it dies or hangs, the calling thread checks its entries, and a new one is started.
"""

import logging
import pickle
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Final

from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entries import Entry, check_signatures, parse_entry

MIN_CHUNK_ENTRY_COUNT: Final = 16
MAX_CHUNK_ENTRY_COUNT: Final = 256
RESPONSE_TIMEOUT_S: Final = 2.0
RESTART_DELAY_S: Final = 5.0

_logger = logging.getLogger(__name__)


class _Worker:
    """Used by one thread at a time."""

    def __init__(self) -> None:
        self.process: subprocess.Popen[bytes] | None = None
        self._restart_time_s = float("-inf")

    def check_signatures(self, entries: Sequence[Entry], district: Digest) -> list[bool]:
        try:
            if self.process is None and time.monotonic() >= self._restart_time_s:
                self._start_process()
            if self.process:
                self._socket.sendall(pickle.dumps((district, [entry.data for entry in entries])))
                with self._socket.makefile("rb") as stream:
                    if len(results := stream.read(len(entries))) < len(entries):
                        raise ConnectionError("it has exited")
                return list(map(bool, results))
        except OSError as error:
            _logger.warning("a signature worker failed, and restarts in %d s: %s", RESTART_DELAY_S, error)
            self._restart_time_s = time.monotonic() + RESTART_DELAY_S
            self.stop_process()
        return check_signatures(entries, district)

    def stop_process(self) -> None:
        if self.process:
            self._socket.close()
            self.process.kill()
            self.process.wait()
            self.process = None

    def _start_process(self) -> None:
        self._socket, remote = socket.socketpair()
        self._socket.settimeout(RESPONSE_TIMEOUT_S)
        with remote:
            # In its own session, it gets no Ctrl-C. It exits when its socket closes.
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__], stdin=remote.fileno(), start_new_session=True
            )


class SignaturePool:
    def __init__(self, worker_count: int) -> None:
        self.workers = [_Worker() for _ in range(worker_count)]
        self._threads = ThreadPoolExecutor(worker_count, "signatures")
        self._idle_workers: SimpleQueue[_Worker] = SimpleQueue()
        for worker in self.workers:
            self._idle_workers.put(worker)

    def check_signatures(self, entries: Sequence[Entry], district: Digest) -> list[bool]:
        """A SignatureChecker that is safe on any thread."""
        size = min(max(-(-len(entries) // len(self.workers)), MIN_CHUNK_ENTRY_COUNT), MAX_CHUNK_ENTRY_COUNT)
        chunks = [entries[start : start + size] for start in range(0, len(entries), size)]
        results = self._threads.map(partial(self._check_chunk, district), chunks)
        return [is_valid for chunk in results for is_valid in chunk]

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)
        for worker in self.workers:
            worker.stop_process()

    def _check_chunk(self, district: Digest, entries: Sequence[Entry]) -> list[bool]:
        worker = self._idle_workers.get()
        try:
            return worker.check_signatures(entries, district)
        finally:
            self._idle_workers.put(worker)


def _serve_requests() -> None:
    with socket.socket(fileno=sys.stdin.fileno()) as connection, suppress(EOFError, ConnectionError):
        stream = connection.makefile("rb")
        while True:
            district, entry_bytes = pickle.load(stream)
            connection.sendall(bytes(check_signatures(list(map(parse_entry, entry_bytes)), district)))


if __name__ == "__main__":
    _serve_requests()
