"""Opens TCP connections, and sets how soon the kernel gives up on one."""

import asyncio
import socket
import sys
from contextlib import suppress
from typing import Final

# Covers the kernel's first SYN retransmission, after 1 s. Its later ones back off more than a redial does.
CONNECT_TIMEOUT_S: Final = 1.3
# An idle connection gets this many probes, a second apart, before the kernel closes it.
KEEPALIVE_PROBE_COUNT: Final = 3
# A round's messages are single segments, so only the retransmission timer repairs a loss. Its default floor
# is 200 ms, the time of several rounds. The kernel shortens its delay of acknowledgements to match.
MIN_RETRANSMISSION_TIMEOUT_US: Final = 20_000
# From linux/tcp.h. The socket module lacks it.
_TCP_RTO_MIN_US: Final = 45


async def open_transport(host: str, port: int) -> asyncio.Transport:
    """The timeout applies to each address, and not to the lookup: a name server that is down costs 5 s.

    The caller sets the protocol, because uvloop closes a cancelled attempt without `connection_lost`.
    """
    loop, last_error = asyncio.get_running_loop(), OSError("the host has no address")
    for *_, address in await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM):
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                transport, _ = await loop.create_connection(asyncio.Protocol, str(address[0]), port)
            if not transport.is_closing():
                return transport
            last_error = OSError("the remote end closed the connection")
        except OSError as error:
            last_error = error
    raise last_error


def compute_acknowledgement_timeout_ms(keepalive_s: int) -> int:
    """Return how long data may stay unacknowledged.

    Linux counts that timeout from the last received packet for probes too. If it were not longer than
    `keepalive_s`, one lost probe would close the connection.
    """
    return 1000 * (keepalive_s + KEEPALIVE_PROBE_COUNT)


def configure_socket(tcp_socket: socket.socket, keepalive_s: int) -> None:
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {
        "TCP_NODELAY": 1,
        "TCP_KEEPIDLE": keepalive_s,
        "TCP_KEEPINTVL": 1,
        "TCP_USER_TIMEOUT": compute_acknowledgement_timeout_ms(keepalive_s),
    }
    for name, value in options.items():
        if hasattr(socket, name):  # Only Linux has all of them.
            tcp_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    if sys.platform == "linux":
        with suppress(OSError):  # Linux before 6.15 has only the setting net.ipv4.tcp_rto_min_us.
            tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_US)
