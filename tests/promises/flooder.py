"""A process that floods a campaign's own district with one kind of traffic at a time.

Its input is a line with the district and the keys, and then a line per kind; an empty one stops the traffic.
Once the new kind has effect, it answers with the numbers of messages sent and of connections refused under
the previous kind. The line RESET_COMMAND restarts both counts, and has no answer.
"""

import asyncio
import contextlib
import itertools
import os
import sys
import time
from typing import NamedTuple

import msgspec

from gridquorum import network
from gridquorum.protocol.blocks import Batch, Block, Context, FinalizedBlock, Header
from gridquorum.protocol.client_messages import MAX_CLIENT_MESSAGE_SIZE, Query, Read, Submit, Subscribe
from gridquorum.protocol.encoding import ZERO_DIGEST, encode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.votes import Committee, Statement, VoteKind
from gridquorum.validator import messages
from gridquorum.validator.limits import Limits

# The flooder must have no cause to close a connection itself.
UNLIMITED = network.ConnectionLimits(
    1 << 30, 1 << 40, 1 << 30, 1 << 30, accepts_compression=True, accepts_deltas=True
)
# With f validators down every other one is needed, so one process does most harm by flooding few of them.
TARGET_COUNT = 2
SITE_CONNECTION_COUNT = 4
STRANGER_CONNECTION_COUNT = 8
IDLE_CONNECTION_COUNT = 500
BURST_SIZE = 100
RECONNECT_DELAY_S = 0.01
EFFECT_TIMEOUT_S = 5
# Below the timeouts of a handshake and of unacknowledged data, which also close a connection.
MAX_REFUSAL_S = 2
RESET_COMMAND = "reset"
# A validator has to close the connection on each of these.
REFUSED_KINDS = (
    "stranger_garbage",
    "stranger_handshakes",
    "site_oversized",
    "site_malformed",
    "validator_malformed",
)


class Setup(msgspec.Struct):
    genesis: Genesis
    # Sites' owner keys, and the keys of the last validators, which the campaign has stopped.
    site_seeds: list[bytes]
    validator_seeds: dict[int, bytes]


class Sender(NamedTuple):
    genesis: Genesis
    key: SigningKey
    # Of the validators that send and that receive.
    index: int | None
    target: int

    def sign_bid(self, round_number):
        return sign_entry(Bid(0, 1, round_number, bytes(768)), self.key, self.genesis.fingerprint).data

    def sign_vote(self, view, signer):
        statement = Statement(VoteKind.NOTARIZE, 0, view, os.urandom(32))
        return Committee.from_genesis(self.genesis).sign_vote(statement, signer, self.key)


def create_site_entries(sender):
    bids = [sender.sign_bid(number) for number in range(BURST_SIZE)]
    return [Submit(bid) for bid in bids] + [Submit(bid[:32] + bytes(64) + bid[96:]) for bid in bids]


def create_votes(sender):
    """Each costs a signature check: votes of views to come, and false ones of the receiver."""
    views = range(1 << 30, (1 << 30) + BURST_SIZE)
    greetings = [messages.Greeting((sender.sign_vote(view, sender.target),) * 3) for view in views]
    return [sender.sign_vote(view, sender.index) for view in views] + greetings


def create_batches(sender):
    entries = tuple(sender.sign_bid(number) for number in range(256))
    return [messages.BatchMessage(Batch(sender.index, number, entries)) for number in range(BURST_SIZE)]


def create_requests(sender):
    return [messages.SyncRequest(0, 0, ()), messages.HistoryRequest(1, 20)] * BURST_SIZE


def create_responses(sender):
    """Nearly the largest frame, of values that are far larger in memory than on the wire."""
    size = Limits(len(sender.genesis.sites), len(sender.genesis.validators)).max_peer_frame_bytes
    header = Header(Context(0, 1, 1, 0, ZERO_DIGEST, 1, False), *[ZERO_DIGEST] * 3, False, (), b"")
    block = FinalizedBlock(Block(header, ()), ((b"ab",) * (size // 4 - 1024),), None)
    return [messages.HistoryResponse((block,))]


# Bytes are sent as they are, and anything else is encoded.
TRAFFIC = {
    "stranger_garbage": None,
    "stranger_handshakes": lambda sender: [Subscribe(None, True)],
    "site_oversized": lambda sender: [bytes(MAX_CLIENT_MESSAGE_SIZE + 1)],
    "site_malformed": lambda sender: [Submit(os.urandom(200)), os.urandom(200)],
    "site_entries": create_site_entries,
    "site_subscriptions": lambda sender: [Subscribe(None, True)] * BURST_SIZE,
    "site_reads": lambda sender: [Read(0, Query.SCHEDULE, None)] * BURST_SIZE,
    "validator_malformed": lambda sender: [os.urandom(200), bytes(1 << 20)],
    "validator_votes": create_votes,
    "validator_batches": create_batches,
    "validator_requests": create_requests,
    "validator_responses": create_responses,
}


def has_effect(kind, sent_count, refused_count):
    return (refused_count if kind in REFUSED_KINDS else sent_count) > 0


class Flood:
    """Also the handler of its connections, which discards every answer."""

    def __init__(self, setup, kind):
        self.sent_count = self.refused_count = 0
        self._kind, self._open_count = kind, 0
        genesis, role = setup.genesis, kind.partition("_")[0]
        # The entries of many keys keep the ledger busy, so the launcher could not skip to the next solve.
        site_seeds = setup.site_seeds[: 1 if kind == "site_entries" else None]
        keys = {
            "stranger": [(None, SigningKey.generate()) for _ in range(STRANGER_CONNECTION_COUNT)],
            "site": [(None, SigningKey(seed)) for seed in site_seeds] * SITE_CONNECTION_COUNT,
            "validator": [(index, SigningKey(seed)) for index, seed in setup.validator_seeds.items()],
        }.get(role, [])
        self._frames, self._tasks = {}, []
        for (index, key), target in itertools.product(keys, range(TARGET_COUNT)):
            sender = Sender(genesis, key, index, target)
            run = self._send_frames(sender, kind) if TRAFFIC[kind] else self._send_garbage(sender)
            self._tasks.append(asyncio.create_task(run))

    def reset_counts(self):
        """Each open connection has a message in flight, which a throttle may hold for the whole solve."""
        self.sent_count, self.refused_count = self._open_count, 0

    async def wait_for_effect(self):
        """After the timeout the campaign goes on, and reports a flood that never had effect."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(EFFECT_TIMEOUT_S):
                while self._tasks and not has_effect(self._kind, self.sent_count, self.refused_count):
                    await asyncio.sleep(RECONNECT_DELAY_S)

    async def stop(self):
        for task in self._tasks:
            task.cancel()
        for task in self._tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def handle_connect(self, connection):
        pass

    def handle_frame(self, connection, frame):
        pass

    def handle_disconnect(self, connection):
        pass

    def _get_frames(self, sender, kind):
        key = (sender.index, sender.target if kind == "validator_votes" else None)
        key = None if kind == "validator_responses" else key
        if key not in self._frames:
            items = TRAFFIC[kind](sender)
            self._frames[key] = [item if isinstance(item, bytes) else encode(item) for item in items]
        return self._frames[key]

    async def _send_frames(self, sender, kind):
        card, frames = sender.genesis.validators[sender.target], self._get_frames(sender, kind)
        while True:
            start_s = time.monotonic()
            try:
                connection = await network.connect(
                    card, sender.key, sender.genesis.fingerprint, UNLIMITED, self
                )
            except (network.HandshakeError, ConnectionError) as error:
                if kind == "stranger_handshakes" and isinstance(error, network.HandshakeError):
                    self._count_refusal(start_s)
            else:
                start_s = time.monotonic()
                self._open_count += 1
                try:
                    await self._fill_connection(connection, frames)
                finally:
                    self._open_count -= 1
                    connection.close()
                self._count_refusal(start_s)
            await asyncio.sleep(RECONNECT_DELAY_S)

    def _count_refusal(self, start_s):
        self.refused_count += time.monotonic() - start_s < MAX_REFUSAL_S

    async def _fill_connection(self, connection, frames):
        for number, frame in enumerate(itertools.cycle(frames), start=1):
            if connection.closed.is_set():
                return
            connection.send(frame)
            self.sent_count += 1
            while connection.get_unsent_size():
                await asyncio.sleep(0.002)
            if number % BURST_SIZE == 0 or len(frame) > MAX_CLIENT_MESSAGE_SIZE:
                await asyncio.sleep(0.002)

    async def _send_garbage(self, sender):
        """Holds silent connections open, and sends bytes that are not TLS on others."""
        card = sender.genesis.validators[sender.target]
        idle_count = IDLE_CONNECTION_COUNT // STRANGER_CONNECTION_COUNT
        with contextlib.ExitStack() as idle_connections:
            for number in itertools.count():
                reader, writer = await asyncio.open_connection(card.host, card.port)
                if number < idle_count:
                    idle_connections.callback(writer.close)
                    continue
                start_s = time.monotonic()
                with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                    writer.write(os.urandom(1 << 16))
                    self.sent_count += 1
                    await reader.read()
                self._count_refusal(start_s)
                await asyncio.sleep(RECONNECT_DELAY_S)


async def main():
    setup = msgspec.json.decode(sys.stdin.readline(), type=Setup)
    flood = Flood(setup, "")
    while line := await asyncio.to_thread(sys.stdin.readline):
        if line.strip() == RESET_COMMAND:
            flood.reset_counts()
            continue
        # A launcher that lags sends the reset and the next kind together.
        await flood.wait_for_effect()
        await flood.stop()
        previous, flood = flood, Flood(setup, line.strip())
        await flood.wait_for_effect()
        print(previous.sent_count, previous.refused_count, flush=True)
    await flood.stop()


if __name__ == "__main__":
    asyncio.run(main())
