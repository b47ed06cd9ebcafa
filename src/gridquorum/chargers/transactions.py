"""The open transactions and the chargers' default profiles, and their file."""

import asyncio
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.local_io.tasks import report_error

_KIND: Final = "charger state"
# An id is at least the seconds since then, so an agent that has lost its file repeats none.
_ID_ORIGIN_S: Final = 1_700_000_000


class Transaction(msgspec.Struct):
    id: int
    # Empty if the agent has not seen its start.
    id_tag: str
    start_ms: int
    # None until the first sample, if the agent has not seen its start.
    start_wh: float | None
    # As the charger wrote it, which identifies a repeated StartTransaction.
    timestamp: str = ""
    # The highest limit that may be in force. None if that is unknown.
    limit_kw: float | None = None
    # The most that the vehicle takes, once it has stayed below its limit, and that limit.
    vehicle_kw: float | None = None
    vehicle_limit_kw: float = 0.0
    # Whether the vehicle takes no power although it may, as when it is full.
    is_declining: bool = False

    @property
    def is_adopted(self) -> bool:
        return not (self.id_tag or self.timestamp)


class DefaultProfile(msgspec.Struct):
    """What a charger is known to have as its TxDefaultProfile."""

    # Of its latest BootNotification. Another one is another device.
    serial_number: str = ""
    # Whether another system's default profiles are gone. None until the agent has asked.
    is_cleared: bool | None = None
    # From the request to clear them until it has accepted a fallback.
    is_missing: bool = False
    # Until this time, its fallback is at most this power.
    temporary_expiry_ms: int = 0
    temporary_kw: float = 0.0


class _Content(msgspec.Struct):
    last_id: int = 0
    # By connector.
    transactions: dict[str, Transaction] = {}
    # By charger.
    default_profiles: dict[str, DefaultProfile] = {}


class TransactionStore:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._content = (
            read_versioned_file(path, _KIND).decode_content(_Content) if path.exists() else _Content()
        )
        self.transactions, self.default_profiles = self._content.transactions, self._content.default_profiles
        self._saved_data, self._lock = encode_versioned_file(_KIND, self._content), asyncio.Lock()

    def allocate_id(self, time_ms: int) -> int:
        self._content.last_id = max(self._content.last_id + 1, time_ms // 1000 - _ID_ORIGIN_S)
        return self._content.last_id

    async def save_changes(self) -> None:
        """Return once all changes are durable. Those that are made during a write share the next."""
        await asyncio.shield(self._write_file())

    async def _write_file(self) -> None:
        async with self._lock:
            if (data := encode_versioned_file(_KIND, self._content)) == self._saved_data:
                return
            try:
                await asyncio.to_thread(replace_file, self._path, data, PRIVATE_MODE)
            except OSError as error:
                # The OCPP library would only tell the charger.
                report_error("saving the transactions failed", error)
                raise
            self._saved_data = data
