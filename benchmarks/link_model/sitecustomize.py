"""Models slow links between the processes of one machine, without privileges or a netem qdisc.

    LINK=20,20 PYTHONPATH=benchmarks/link_model python -m benchmarks.resolve --solves 0 --min-rounds 200

LINK is the round trip in ms, and each validator's outgoing rate in Mbit/s. The interpreter imports this file
in every process. A sender stamps each write with its arrival time, and the receiver holds it until then.
Incoming rates, packet loss and TCP's congestion control are not modelled.
"""

import asyncio
import os
import struct
import time
from collections import deque

from gridquorum.config.process_settings import prepare_environment

prepare_environment()

from gridquorum.network.connection import TlsConnection  # noqa: E402

ROUND_TRIP_MS, RATE_MBIT_S = map(float, os.environ["LINK"].split(","))
# IP and TCP headers, of a packet and of its acknowledgement.
PACKET_OVERHEAD_BYTES, PACKET_PAYLOAD_BYTES = 104, 1448
# The arrival time and the size.
STAMP = struct.Struct("dI")


class Link:
    """This process's outgoing link. Only a validator accepts connections."""

    is_limited = False
    free_time_s = 0.0

    @classmethod
    def compute_arrival_time_s(cls, size):
        wire_size = size + PACKET_OVERHEAD_BYTES * -(-size // PACKET_PAYLOAD_BYTES)
        duration_s = cls.is_limited * 8 * wire_size / (RATE_MBIT_S * 1e6)
        cls.free_time_s = max(cls.free_time_s, time.monotonic()) + duration_s
        return cls.free_time_s + ROUND_TRIP_MS / 2000


class StampingTransport:
    def __init__(self, transport):
        self._transport = transport
        self.is_closing, self.get_write_buffer_size = transport.is_closing, transport.get_write_buffer_size

    def __getattr__(self, name):
        return getattr(self._transport, name)

    def write(self, data):
        if data:
            self._transport.write(STAMP.pack(Link.compute_arrival_time_s(len(data)), len(data)) + data)

    def writelines(self, chunks):
        for chunk in chunks:
            self.write(chunk)


def wrap_transport(connection, transport, connection_made=TlsConnection.connection_made):
    Link.is_limited |= connection.session.server_side
    connection.stamped_data, connection.held_chunks = bytearray(), deque()
    connection_made(connection, StampingTransport(transport))


def deliver_chunk(connection, data, data_received=TlsConnection.data_received):
    if not connection._is_closed:
        data_received(connection, data)


def hold_data(connection, data):
    buffer, chunks = connection.stamped_data, connection.held_chunks
    if not data:
        deliver_chunk(connection, data)
    buffer += data
    while len(buffer) >= STAMP.size:
        arrival_time_s, size = STAMP.unpack_from(buffer)
        if len(buffer) < (end := STAMP.size + size):
            return
        chunks.append(buffer[STAMP.size : end])
        del buffer[:end]
        # Timers are rounded to 1 ms and may fire out of order, so each delivers the oldest chunk.
        delay_s = arrival_time_s - time.monotonic()
        asyncio.get_running_loop().call_later(delay_s, lambda: deliver_chunk(connection, chunks.popleft()))


TlsConnection.connection_made, TlsConnection.data_received = wrap_transport, hold_data
