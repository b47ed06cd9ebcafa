"""Makes TCP repair a loss in round trips instead of by a retransmission timeout.

The kernel notices a lost segment, or a lost retransmission, once a segment that it has sent later is
acknowledged. A round's messages are a few segments with long pauses between them, so often none follows.
On a lossy link each write is therefore followed by a filler, and by further ones while it is unacknowledged.
"""

import asyncio
import fcntl
import math
import socket
import struct
import sys
import termios
import time
from collections.abc import Callable
from typing import Final

from gridquorum.network.framing import FILLER, MAX_FILLER_COUNT
from gridquorum.network.tcp import MIN_RETRANSMISSION_TIMEOUT_US

# Of `struct tcp_info`: total_retrans, min_rtt, data_segs_in, data_segs_out, dsack_dups and rcv_ooopack.
_TCP_INFO: Final = struct.Struct("=100xI44x3I56xI4xI")
LOSS_CHECK_INTERVAL_S: Final = 1.0
# A link is lossy from this share of its recent segments on, which are about this many.
MIN_LOSS_SHARE: Final = 0.004
LOSS_WINDOW_SEGMENT_COUNT: Final = 1000
# On a nearer link, a retransmission means an overloaded machine more often than a loss.
MIN_LOSSY_ROUND_TRIP_US: Final = 2000
# Between two fillers, in round trips and at least. The second one waits for a round trip and two of these, so
# that it follows a retransmission, and a delayed acknowledgement does not cause it.
PROBE_INTERVAL_SHARE: Final = 0.5
MIN_PROBE_INTERVAL_S: Final = MIN_RETRANSMISSION_TIMEOUT_US / 2e6
# In a TLS 1.3 record.
_FILLER_RECORD_SIZE: Final = len(FILLER) + 22


class LossMonitor:
    """Tells from the kernel's counters whether a connection has recently lost segments, in either direction.

    A site sends one segment a round, so its own losses alone would take dozens of rounds to show.
    """

    def __init__(self, tcp_socket: socket.socket) -> None:
        self.round_trip_s = 0.0
        self._socket = tcp_socket
        self._is_lossy = False
        self._next_check_s = 0.0
        self._total_lost_count = self._total_segment_count = 0
        self._lost_count = self._segment_count = 0.0

    def is_lossy(self, now_s: float) -> bool:
        if now_s >= self._next_check_s and sys.platform == "linux":
            self._next_check_s = now_s + LOSS_CHECK_INTERVAL_S
            # An older kernel has fewer fields.
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            resent_count, round_trip_us, received_count, sent_count, duplicate_count, reordered_count = (
                _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
            )
            # The receiver reports a needless retransmission as a duplicate.
            self._record_counts(resent_count - duplicate_count + reordered_count, sent_count + received_count)
            self.round_trip_s = round_trip_us / 1e6
            is_distant = round_trip_us >= MIN_LOSSY_ROUND_TRIP_US
            self._is_lossy = is_distant and self._lost_count > MIN_LOSS_SHARE * self._segment_count
        return self._is_lossy

    def _record_counts(self, lost_count: int, segment_count: int) -> None:
        new_count = max(segment_count - self._total_segment_count, 0)
        decay = math.exp(-new_count / LOSS_WINDOW_SEGMENT_COUNT)
        self._lost_count = decay * self._lost_count + lost_count - self._total_lost_count
        self._segment_count = decay * self._segment_count + new_count
        self._total_lost_count, self._total_segment_count = lost_count, segment_count


def count_unacknowledged_bytes(tcp_socket: socket.socket) -> int:
    """That includes the bytes which the kernel has yet to send. On a socket, TIOCOUTQ is Linux's SIOCOUTQ."""
    return int.from_bytes(fcntl.ioctl(tcp_socket.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)


class LossProber:
    def __init__(self, transport: asyncio.Transport, write_filler: Callable[[], None]) -> None:
        self._transport, self._write_filler = transport, write_filler
        self._socket: socket.socket = transport.get_extra_info("socket")
        self._monitor = LossMonitor(self._socket)
        # Since the latest write.
        self._filler_count = 0
        self._timer: asyncio.TimerHandle | None = None

    def probe_write(self) -> None:
        """Call after each write of frames."""
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._is_drained() and self._monitor.is_lossy(time.monotonic()):
            self._filler_count = 0
            self._send_filler()

    def _is_drained(self) -> bool:
        """Behind data that the kernel has not accepted, a filler would reveal nothing."""
        return not (self._transport.is_closing() or self._transport.get_write_buffer_size())

    def _send_filler(self) -> None:
        self._write_filler()
        self._filler_count += 1
        if self._filler_count < MAX_FILLER_COUNT:
            round_trip_s = self._monitor.round_trip_s
            interval_s = max(PROBE_INTERVAL_SHARE * round_trip_s, MIN_PROBE_INTERVAL_S)
            delay_s = round_trip_s + 2 * interval_s if self._filler_count == 1 else interval_s
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._repeat_probe)

    def _repeat_probe(self) -> None:
        self._timer, filler_size = None, self._filler_count * _FILLER_RECORD_SIZE
        if self._is_drained() and count_unacknowledged_bytes(self._socket) > filler_size:
            self._send_filler()
