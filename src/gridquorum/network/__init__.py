"""Authenticated connections, framing and limits."""

from gridquorum.network.clock import Clock, SystemClock
from gridquorum.network.dialer import Dialer, connect
from gridquorum.network.handshake import HandshakeError
from gridquorum.network.interfaces import Connection, Handler, Limits
from gridquorum.network.listener import Listener, listen

__all__ = [
    "Clock",
    "Connection",
    "Dialer",
    "Handler",
    "HandshakeError",
    "Limits",
    "Listener",
    "SystemClock",
    "connect",
    "listen",
]
