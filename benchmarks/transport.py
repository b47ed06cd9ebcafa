"""Measures the CPU time of a frame and of a handshake, and a connection's memory, over loopback.

Both ends run in this process, so each figure is the sum of the two ends.
"""

import asyncio
import resource
import time

import uvloop

from gridquorum.network import ConnectionLimits, connect, listen
from gridquorum.network.tls import create_server_context, get_client_context
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.keys import SigningKey

CONNECTION_COUNT = 400
FRAME_COUNT = 20_000
FRAME_SIZES = (900, 7000)  # A bid and an update.
LIMITS = ConnectionLimits(1 << 20, 1 << 40, 1 << 30, 1 << 20)
DISTRICT = bytes(32)
TLS_KEY = SigningKey.generate()


class Echo(asyncio.Protocol):
    """Returns each frame until FRAME_COUNT have arrived. Also runs on the event loop's own TLS transport."""

    def __init__(self):
        self.frame_count, self.finished = 0, asyncio.Event()

    def count_frame(self):
        self.frame_count += 1
        if self.frame_count == FRAME_COUNT // 2:
            self.finished.set()
        return self.frame_count <= FRAME_COUNT // 2

    def handle_connect(self, connection):
        pass

    def handle_disconnect(self, connection):
        pass

    def handle_frame(self, connection, frame):
        if self.count_frame():
            connection.send(frame)

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        if self.count_frame():
            self.transport.write(data)


async def measure_frame_us(send, echo, size):
    start_s = time.process_time()
    send(bytes(size))
    await echo.finished.wait()
    return (time.process_time() - start_s) / FRAME_COUNT * 1e6


async def measure_connections():
    listener = await listen("127.0.0.1", 0, TLS_KEY, DISTRICT, lambda _: (LIMITS, Echo()))
    card = ValidatorCard("echo", DISTRICT, DISTRICT, TLS_KEY.public_key, "127.0.0.1", listener.port)
    for size in FRAME_SIZES:
        connection = await connect(card, TLS_KEY, DISTRICT, LIMITS, echo := Echo())
        print(f"frame of {size} B: {await measure_frame_us(connection.send, echo, size):.1f} us")
    keys = [SigningKey.generate() for _ in range(CONNECTION_COUNT)]
    start_s, start_kib = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    for key in keys:
        await connect(card, key, DISTRICT, LIMITS, Echo())
    print(f"handshake: {(time.process_time() - start_s) / CONNECTION_COUNT * 1e3:.2f} ms")
    used_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - start_kib
    print(f"connection: {used_kib / CONNECTION_COUNT:.0f} KiB")
    listener.close()


async def measure_baseline(name, server_context, client_context):
    loop = asyncio.get_running_loop()
    server = await loop.create_server(Echo, "127.0.0.1", 0, ssl=server_context)
    for size in FRAME_SIZES:
        transport, echo = await loop.create_connection(
            Echo, *server.sockets[0].getsockname(), ssl=client_context
        )
        print(f"{name}, unframed, {size} B: {await measure_frame_us(transport.write, echo, size):.1f} us")
        transport.abort()
    server.close()


if __name__ == "__main__":
    uvloop.run(measure_connections())
    uvloop.run(measure_baseline("uvloop TLS", create_server_context(TLS_KEY), get_client_context()))
    uvloop.run(measure_baseline("plain TCP", None, None))
