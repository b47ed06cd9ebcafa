"""A listener and a dialer on the loopback interface."""

from gridquorum.network import ConnectionLimits, connect, listen
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.keys import SigningKey

DISTRICT = b"d" * 32
TLS_KEY, MEMBER_KEY, OTHER_KEY = (SigningKey(bytes([index]) * 32) for index in range(3))
LIMITS = ConnectionLimits(1 << 20, 1 << 30, 1 << 20, 1 << 24)


class RecordingHandler:
    def __init__(self, error=None):
        self.connections, self.frames, self.closed, self.error = [], [], [], error

    def handle_connect(self, connection):
        self.connections.append(connection)

    def handle_frame(self, connection, frame):
        self.frames.append(frame)
        if self.error:
            raise self.error

    def handle_disconnect(self, connection):
        self.closed.append(connection)


async def start_server(handler, limits=LIMITS, port=0):
    grants = {MEMBER_KEY.public_key: (limits, handler)}
    listener = await listen("127.0.0.1", port, TLS_KEY, DISTRICT, grants.get)
    return listener, ValidatorCard("v0", bytes(32), bytes(32), TLS_KEY.public_key, "127.0.0.1", listener.port)


async def connect_member(card, handler=None):
    return await connect(card, MEMBER_KEY, DISTRICT, LIMITS, handler or RecordingHandler())
