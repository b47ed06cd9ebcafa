"""Answers reads as a validator does, in turns between the keys."""

import time
from functools import partial
from typing import Final

from gridquorum.network import Connection, ConnectionLimits, Handler
from gridquorum.network.buffer_limit import BufferLimit
from gridquorum.network.work_queue import WorkQueue
from gridquorum.protocol.client_messages import Read, ReadFailure
from gridquorum.protocol.encoding import PublicKey, decode, encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.replica.ledger import ReplicaLedger
from gridquorum.validator.hosting.client_links import CLIENT_LIMITS, MAX_BUFFERED_BYTES
from gridquorum.validator.reads import CACHED_DOCUMENT_COUNT, DocumentCache, answer_read

# Of the event loop's time. The rest is for following the ledger.
READ_SHARE: Final = 0.8
READ_BURST_S: Final = 0.05


class ReadServer:
    def __init__(self, ledger: ReplicaLedger) -> None:
        self._ledger = ledger
        self._queue = WorkQueue(lambda: READ_SHARE, READ_BURST_S, time.thread_time)
        self._documents, self._buffer_limit = DocumentCache(CACHED_DOCUMENT_COUNT), BufferLimit()
        # The connection whose deferred frame has its turn.
        self._admitted_connection: Connection | None = None

    def authorize(self, key: PublicKey) -> tuple[ConnectionLimits, Handler] | None:
        return (CLIENT_LIMITS, self) if self._ledger.chain.tip.state.is_client(key) else None

    def handle_connect(self, connection: Connection) -> None:
        pass

    def handle_frame(self, connection: Connection, frame: bytes) -> None:
        key, ledger = connection.remote_key, self._ledger
        if connection is not self._admitted_connection:
            connection.defer_frame(frame)
            self._queue.add(key, connection, partial(self._admit_frame, connection))
            return
        self._admitted_connection = None
        if not self.authorize(key):
            raise DecodeError("the connection's key has been revoked")
        read, roster = decode(frame, Read), ledger.chain.tip.state.roster
        if ledger.has_current_members:
            answer = answer_read(read, key, ledger.store, roster, self._documents)
        else:
            answer = ReadFailure(
                read.request_id, ledger.store.height, "it cannot confirm the current members"
            )
        connection.send(encode(answer))
        self._buffer_limit.track(connection, MAX_BUFFERED_BYTES + 2 * ledger.max_block_bytes)

    def handle_disconnect(self, connection: Connection) -> None:
        self._queue.discard(connection.remote_key, connection)
        self._buffer_limit.remove(connection)

    def _admit_frame(self, connection: Connection) -> None:
        self._admitted_connection = connection
        connection.redeliver_frame()
        self._admitted_connection = None
