"""Reads history from a replica, and from the validators only what that replica cannot prove."""

import logging
import time
from typing import Final

from gridquorum.client.reader import READ_LIMITS, READ_TIMEOUT_S, Reader, ReadSession
from gridquorum.client.verifier import Verifier
from gridquorum.client.verifying_reader import REPLICA, ReadError
from gridquorum.network import HandshakeError, connect
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.keys import SigningKey

# After an invalid answer or a failed connection, reads skip the replica for this long.
SUSPENSION_S: Final = 60.0

_logger: Final = logging.getLogger(__name__)


class ReplicaReader(Reader):
    """The validators still name the latest height, so a replica that lags cannot shorten a statement."""

    def __init__(
        self, verifier: Verifier, key: SigningKey, address: tuple[str, int], timeout_s: float = READ_TIMEOUT_S
    ) -> None:
        super().__init__(verifier, key, timeout_s)
        self._address = address
        self._resume_time_s = 0.0

    def _list_sources(self, height: int | None) -> list[int]:
        return [REPLICA] * (height is not None and self._is_replica_usable()) + super()._list_sources(height)

    def _demote_source(self, source: int, error: Exception) -> None:
        if source != REPLICA:
            super()._demote_source(source, error)
        # A ReadError only says that it lacks this height.
        elif not isinstance(error, ReadError) and self._is_replica_usable():
            self._resume_time_s = time.monotonic() + SUSPENSION_S
            _logger.warning(
                "reading from the validators instead of the replica: %s", str(error) or "timed out"
            )

    def _is_replica_usable(self) -> bool:
        return time.monotonic() >= self._resume_time_s

    async def _open_session(self, validator: int, timeout_s: float) -> ReadSession:
        if validator != REPLICA:
            return await super()._open_session(validator, timeout_s)
        async with (session := self._sessions[REPLICA]).connect_lock:
            # Reads that have waited for a failed attempt make none of their own.
            if session.connection is None and self._is_replica_usable():
                await self._connect_replica(session, timeout_s)
        return session

    async def _connect_replica(self, session: ReadSession, timeout_s: float) -> None:
        """Its TLS key must be an auditor's, so that no stranger learns what a member reads."""
        await self._refresh_members()
        causes = []
        for tls_key in self.members.auditor_keys:
            card = ValidatorCard("replica", tls_key, tls_key, tls_key, *self._address)
            try:
                await connect(
                    card, self._key, self._verifier.genesis.fingerprint, READ_LIMITS, session, timeout_s
                )
            except HandshakeError as error:
                causes.append(str(error))
            else:
                return
        raise HandshakeError("; ".join(causes) or "the district has no auditor who could run one")

    async def _refresh_members(self) -> None:
        """A replica may have missed, or may hide, a recovery or the revocation of its own key."""
        try:
            if self.members.is_outdated((await self.read_header()).value.outcome.roster):
                await self.read_members()
        except ReadError as error:
            raise ConnectionError(f"no validator has named the latest height ({error})") from error
