"""Recognizes the MQTT messages that a broker delivers a second time, as it may after a crash."""

import asyncio
import hashlib
from pathlib import Path
from typing import Final

from paho.mqtt.client import MQTTMessage

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file

# Over two a second for 30 minutes, which is how often Mosquitto saves its sessions by default.
MAX_DELIVERY_COUNT: Final = 4096
_DIGEST_SIZE: Final = 8


class DeliveryLog:
    """A repetition has the packet identifier of the first delivery, and precedes every new message.

    A broker reuses identifiers, so only the messages that it had queued at the connection are compared.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        data = path.read_bytes() if path.exists() else b""
        self._digests = [data[start : start + _DIGEST_SIZE] for start in range(0, len(data), _DIGEST_SIZE)]
        self._is_saved = True
        # Whether the broker may still be delivering what it had queued.
        self.expects_repetitions = False

    def record_connection(self, has_session: bool) -> None:
        self.expects_repetitions = has_session
        if self._digests and not has_session:
            self._digests, self._is_saved = [], False

    def try_add(self, message: MQTTMessage) -> bool:
        """Return False for a repetition."""
        identity = f"{message.mid} {message.topic}\0".encode() + message.payload
        digest = hashlib.blake2b(identity, digest_size=_DIGEST_SIZE).digest()
        if self.expects_repetitions and digest in self._digests:
            return False
        self._digests = [*self._digests[1 - MAX_DELIVERY_COUNT :], digest]
        self.expects_repetitions = self._is_saved = False
        return True

    async def save_digests(self) -> None:
        if not self._is_saved:
            self._is_saved = True
            await asyncio.to_thread(replace_file, self._path, b"".join(self._digests), PRIVATE_MODE)
