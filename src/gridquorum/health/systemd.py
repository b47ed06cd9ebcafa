"""Notifications to systemd, by the protocol of sd_notify(3). They do nothing outside a unit."""

import asyncio
import os
import socket


def notify_ready() -> None:
    """Call once the service accepts its inputs."""
    _send_notification(b"READY=1")


async def feed_watchdog() -> None:
    """Run until cancelled. systemd restarts a service whose event loop stops running this."""
    timeout_s = int(os.environ.get("WATCHDOG_USEC", 0)) / 1e6
    while timeout_s:
        _send_notification(b"WATCHDOG=1")
        await asyncio.sleep(timeout_s / 4)


def _send_notification(message: bytes) -> None:
    if address := os.environ.get("NOTIFY_SOCKET"):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as connection:
            connection.sendto(message, "\0" + address[1:] if address.startswith("@") else address)
