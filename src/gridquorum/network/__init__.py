"""Authenticated connections, framing and limits."""

from gridquorum.network.clock import Clock, SystemClock
from gridquorum.network.compression import Compressor
from gridquorum.network.dialer import ConnectTimeoutError, Dialer, HandshakeTimeoutError, connect
from gridquorum.network.handshake import HandshakeError
from gridquorum.network.interfaces import Connection, ConnectionLimits, Handler, Traffic
from gridquorum.network.listener import Listener, listen

__all__ = [
    "Clock",
    "Compressor",
    "ConnectTimeoutError",
    "Connection",
    "ConnectionLimits",
    "Dialer",
    "Handler",
    "HandshakeError",
    "HandshakeTimeoutError",
    "Listener",
    "SystemClock",
    "Traffic",
    "connect",
    "listen",
]
