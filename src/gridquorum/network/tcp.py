"""Opens TCP connections, and sets how soon the kernel gives up on one and repairs a loss."""

import asyncio
import math
import socket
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
