"""Opens TCP connections, and sets how soon the kernel gives up on one and repairs a loss."""

import asyncio
import math
import socket
import struct
import sys
from contextlib import suppress
from itertools import cycle
from typing import Final

# The slowest supported link. It also bounds how far a remote end can extend a timeout by answering slowly.
MAX_ROUND_TRIP_S: Final = 3.0
# Covers the kernel's first SYN retransmission, after 1 s. Its later ones back off more than a new attempt.
CONNECT_INTERVAL_S: Final = 1.3
# An idle connection gets this many probes, a second apart, before the kernel closes it.
KEEPALIVE_PROBE_COUNT: Final = 3
# A lost segment is acknowledged after a retransmission timeout of up to three round trips, and a fourth.
ACKNOWLEDGEMENT_ROUND_TRIP_COUNT: Final = 4
# A round's messages are single segments, so only the retransmission timer repairs a loss. Its default floor
# is 200 ms, the time of several rounds. The kernel shortens its delay of acknowledgements to match.
MIN_RETRANSMISSION_TIMEOUT_US: Final = 20_000
# From linux/tcp.h. The socket module lacks it.
_TCP_RTO_MIN_US: Final = 45
# Of `struct tcp_info`: total_retrans, min_rtt, data_segs_out and dsack_dups.
_TCP_INFO: Final = struct.Struct("=100xI44xI4xI56xI")
LOSS_CHECK_INTERVAL_S: Final = 1.0
# A link is lossy from this share of its recent segments on, which are about this many.
MIN_LOSS_SHARE: Final = 0.004
LOSS_WINDOW_SEGMENT_COUNT: Final = 1000
# On a nearer link, a retransmission means an overloaded machine more often than a loss.
MIN_LOSSY_ROUND_TRIP_US: Final = 2000


class LossMonitor:
    """Tells from the kernel's counters whether a connection has recently lost segments."""

    def __init__(self, tcp_socket: socket.socket) -> None:
        self._socket = tcp_socket
        self._is_lossy = False
        self._next_check_s = 0.0
        self._total_lost_count = self._total_sent_count = 0
        self._lost_count = self._sent_count = 0.0

    def is_lossy(self, now_s: float) -> bool:
        if now_s >= self._next_check_s and sys.platform == "linux":
            self._next_check_s = now_s + LOSS_CHECK_INTERVAL_S
            # An older kernel has fewer fields.
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            self._record_counters(*_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0")))
        return self._is_lossy

    def _record_counters(
        self, resent_count: int, round_trip_us: int, sent_count: int, duplicate_count: int
    ) -> None:
        """The receiver reports a needless retransmission as a duplicate."""
        lost_count, new_count = resent_count - duplicate_count, max(sent_count - self._total_sent_count, 0)
        decay = math.exp(-new_count / LOSS_WINDOW_SEGMENT_COUNT)
        self._lost_count = decay * self._lost_count + lost_count - self._total_lost_count
        self._sent_count = decay * self._sent_count + new_count
        self._total_lost_count, self._total_sent_count = lost_count, sent_count
        self._is_lossy = (
            round_trip_us >= MIN_LOSSY_ROUND_TRIP_US and self._lost_count > MIN_LOSS_SHARE * self._sent_count
        )


async def open_transport(host: str, port: int) -> tuple[asyncio.Transport, float]:
    """Return a connection and the seconds that it took to open. Raises TimeoutError or another OSError.

    Attempts overlap, so a slow link has time to answer, and the end of an outage is still noticed soon.
    The timeout excludes the lookup: a name server that is down costs 5 s.
    """
    loop = asyncio.get_running_loop()
    addresses = [str(item[-1][0]) for item in await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)]
    attempts: dict[asyncio.Task[tuple[asyncio.Transport, float]], str] = {}
    errors: dict[str, BaseException] = {}
    try:
        async with asyncio.timeout(MAX_ROUND_TRIP_S + CONNECT_INTERVAL_S * (len(addresses) - 1)):
            for address in cycle(addresses):
                if address in errors:
                    continue
                attempts[loop.create_task(_connect_address(address, port))] = address
                done, _ = await asyncio.wait(
                    attempts, timeout=CONNECT_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                )
                for attempt in done:
                    attempted_address = attempts.pop(attempt)
                    if (error := attempt.exception()) is None:
                        return attempt.result()
                    errors[attempted_address] = error
                    if errors.keys() == set(addresses):
                        raise error
    finally:
        for attempt in attempts:
            attempt.cancel()
            attempt.add_done_callback(_close_attempt)
    raise OSError("the host has no address")


async def _connect_address(address: str, port: int) -> tuple[asyncio.Transport, float]:
    """The caller sets the protocol, because uvloop closes a cancelled attempt without `connection_lost`."""
    loop = asyncio.get_running_loop()
    start_s = loop.time()
    transport, _ = await loop.create_connection(asyncio.Protocol, address, port)
    return transport, loop.time() - start_s


def _close_attempt(attempt: asyncio.Task[tuple[asyncio.Transport, float]]) -> None:
    if not attempt.cancelled() and attempt.exception() is None:
        attempt.result()[0].abort()


def compute_acknowledgement_timeout_ms(keepalive_s: int, round_trip_s: float = 0.0) -> int:
    """Return how long data may stay unacknowledged.

    Linux counts that timeout from the last received packet for probes too. If it were not longer than
    `keepalive_s`, one lost probe would close the connection.
    """
    return round(
        1000 * (keepalive_s + KEEPALIVE_PROBE_COUNT + ACKNOWLEDGEMENT_ROUND_TRIP_COUNT * round_trip_s)
    )


def count_unanswered_probes(tcp_socket: socket.socket) -> int:
    """That is the fourth byte of Linux's `struct tcp_info`."""
    return tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)[3] if sys.platform == "linux" else 0


def configure_socket(
    tcp_socket: socket.socket, keepalive_s: int, round_trip_s: float, probe_idle_s: int | None = None
) -> None:
    timeout_ms, idle_s = (
        compute_acknowledgement_timeout_ms(keepalive_s, round_trip_s),
        probe_idle_s or keepalive_s,
    )
    # A connection that has been idle for the whole timeout closes at its second probe.
    is_single_probe = idle_s >= keepalive_s + KEEPALIVE_PROBE_COUNT
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {
        "TCP_NODELAY": 1,
        "TCP_KEEPIDLE": idle_s,
        "TCP_KEEPINTVL": math.ceil(timeout_ms / 1000) if is_single_probe else 1,
        "TCP_USER_TIMEOUT": timeout_ms,
    }
    for name, value in options.items():
        if hasattr(socket, name):  # Only Linux has all of them.
            tcp_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    if sys.platform == "linux":
        with suppress(OSError):  # Linux before 6.15 has only the setting net.ipv4.tcp_rto_min_us.
            tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_US)
