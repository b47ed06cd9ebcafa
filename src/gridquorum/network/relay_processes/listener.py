"""Passes each client's socket to the relay process of its shard, and replaces a process that has ended."""

import asyncio
import logging
import socket
from typing import Final

from gridquorum.network.connection import MAX_HANDSHAKE_SIZE
from gridquorum.network.interfaces import ConnectionLimits, Handler, Traffic
from gridquorum.network.listener import AcceptedConnection, Authorize, Listener, describe_unknown_key
from gridquorum.network.relay_processes.channel import Authenticated, Setup
from gridquorum.network.relay_processes.process import RelayProcess
from gridquorum.network.shards import find_shard, format_server_name, get_shard
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.keys import SigningKey

# Bounds the cost of a process that fails at each start.
MIN_LIFETIME_S: Final = 1.0

_logger: Final = logging.getLogger(__name__)


def _describe_server_name(key: PublicKey) -> str:
    return f"a client with this key needs the TLS server name {format_server_name(key)}"


class RelayingListener(Listener):
    """It serves only the connections whose limits lack `is_client` itself."""

    def __init__(self, setup: Setup, process_count: int, authorize: Authorize, traffic: Traffic) -> None:
        """`traffic` gets the bytes that the relay processes have sent and received."""
        super().__init__(SigningKey(setup.tls_seed), setup.district, authorize)
        self._setup, self._traffic = setup, traffic
        # By index, those that run.
        self.processes: dict[int, RelayProcess] = {}
        # By index, why the latest start has failed. The clients of its shards use other validators meanwhile.
        self.start_errors: dict[int, OSError] = {}
        # By index of the process. They count as unauthenticated, and time out, until it has taken them.
        self._waiting: list[dict[AcceptedConnection, bytes]] = [{} for _ in range(process_count)]
        self._tasks: list[asyncio.Task[None]] = []

    async def start(self, host: str, port: int) -> None:
        await super().start(host, port)
        for index in range(len(self._waiting)):
            self._tasks.append(task := asyncio.create_task(self._keep_process(index)))
            task.add_done_callback(lambda done: done.cancelled() or done.result())

    def close(self) -> None:
        super().close()
        for task in self._tasks:
            task.cancel()
        for index in list(self.processes):
            self._end_process(index).block_until_exit()

    def create_connection(self) -> AcceptedConnection:
        return _RoutedConnection(self)

    def attach(
        self, connection: AcceptedConnection, key: PublicKey, limits: ConnectionLimits, handler: Handler
    ) -> None:
        if limits.is_client:
            connection.refuse(_describe_server_name(key))
        else:
            super().attach(connection, key, limits, handler)

    def unregister(self, connection: AcceptedConnection) -> None:
        super().unregister(connection)
        for waiting in self._waiting:
            waiting.pop(connection, None)

    def route(self, connection: AcceptedConnection, shard: int, client_hello: bytes) -> None:
        self._waiting[index := shard % len(self._waiting)][connection] = client_hello
        if len(self._waiting[index]) == 1:
            self._pass_clients(index)

    def _pass_clients(self, index: int) -> None:
        if (process := self.processes.get(index)) is None:
            return
        loop, waiting = asyncio.get_running_loop(), self._waiting[index]
        loop.remove_writer(process.client_sink)
        while waiting:
            connection, client_hello = next(iter(waiting.items()))
            try:
                socket.send_fds(process.client_sink, [client_hello], [connection.get_descriptor()])
            except BlockingIOError:
                loop.add_writer(process.client_sink, self._pass_clients, index)
                return
            except OSError:
                pass  # The process or the connection has ended, and the client redials.
            del waiting[connection]
            connection.close("a relay process has taken it")

    async def _keep_process(self, index: int) -> None:
        loop = asyncio.get_running_loop()
        while True:
            next_start_s = loop.time() + MIN_LIFETIME_S
            try:
                self.processes[index] = RelayProcess(self._setup, self._decide, self._traffic)
            except OSError as error:
                self.start_errors[index] = error
            else:
                self.start_errors.pop(index, None)
                self._pass_clients(index)
                await self.processes[index].run()
                status = await self._end_process(index).wait_for_exit()
                _logger.warning("replacing relay process %d; its exit status is %d", index, status)
            await asyncio.sleep(next_start_s - loop.time())

    def _end_process(self, index: int) -> RelayProcess:
        process = self.processes.pop(index)
        asyncio.get_running_loop().remove_writer(process.client_sink)
        process.client_sink.close()
        process.kill()
        return process

    def _decide(self, client: Authenticated) -> tuple[ConnectionLimits, Handler] | str:
        if (grant := self._authorize(client.key)) is None:
            return describe_unknown_key(client.key)
        if not grant[0].is_client:
            return f"key {client.key.hex()} is a validator's, and cannot connect as a client"
        return grant if client.shard == get_shard(client.key) else _describe_server_name(client.key)


class _RoutedConnection(AcceptedConnection):
    def __init__(self, listener: RelayingListener) -> None:
        super().__init__(listener)
        self._route = listener.route
        self._has_input = self._is_routed = False

    def data_received(self, data: bytes) -> None:
        if self._is_routed:
            self.close("input follows the ClientHello before its answer")
        elif self._has_input or len(data) > MAX_HANDSHAKE_SIZE or (shard := find_shard(data)) is None:
            self._has_input |= bool(data)
            super().data_received(data)
        else:
            self._is_routed = True
            self._route(self, shard, data)
