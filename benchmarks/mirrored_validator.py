"""Times every block of one validator of 31, from the previous block's notarization until its own vote.

    python -m benchmarks.mirrored_validator [--sites 40000] [--workers 6] [--intervals 2]

The validator is a real process and the leader, with its threads, disk and signature checks, but no sockets.
Its peers mirror it: their batches and votes arrive when it sends its own. Synthetic sites answer at
once. A block's time is thus that of 31 equal validators without a network.
The clock and the event loop are stopped after each notarize vote, while the next block's entries are signed.
"""

import argparse
import asyncio
import gc
import tempfile
import time
from collections import defaultdict, deque
from functools import cache
from pathlib import Path
from unittest import mock

import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.execute_block import TimedDistrict, create_large_genesis, name_block
from gridquorum import market
from gridquorum.network import Traffic
from gridquorum.network.framing import FrameDecoder, FrameEncoder
from gridquorum.protocol.authenticators import MacKey
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch
from gridquorum.protocol.client_messages import Submit, Subscribe
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.validator.batches.segments import create_batch_compressor
from gridquorum.validator.hosting import process as hosting
from gridquorum.validator.messages import Acknowledgement, BatchMessage, Greeting, Status, get_batch_end
from gridquorum.validator.stages import Stage
from tests.market.district import FIRST_INTERVAL, create_key

VALIDATOR_COUNT = 31
PEERS = range(1, VALIDATOR_COUNT)
STAGES = {Stage.BATCH: "relayed", Stage.COLLECTION: "received", Stage.PROPOSAL: "proposed"}
BLOCK_TIMEOUT_S = 60

get_key = cache(create_key)


class PausedClock:
    """It advances only between `resume` and `pause`."""

    def __init__(self):
        self.offset_ms, self._elapsed_ms, self._resumed_s = 0, 0.0, None

    def resume(self):
        self._resumed_s = time.monotonic()

    def pause(self):
        self._elapsed_ms, self._resumed_s = self.get_monotonic_ms(), None

    def get_monotonic_ms(self):
        return self._elapsed_ms + (1000 * (time.monotonic() - self._resumed_s) if self._resumed_s else 0)

    def get_time_ms(self):
        return self.offset_ms + int(self.get_monotonic_ms())


class LocalConnection:
    """Encodes what is sent. A client's connection passes its pending frame on after the next send."""

    def __init__(self, remote_key=None, ready_frames=None):
        self.remote_key, self.traffic, self.max_frame_size = remote_key, Traffic(), 1 << 21
        self.pending_frame, self._ready_frames, self._encoder = None, ready_frames, FrameEncoder()

    def send(self, frame, compressor=None, prefix_size=0):
        if self.remote_key is None:
            self._encoder.encode(frame, compressor, prefix_size)
        elif self.pending_frame:
            self._ready_frames.append((self, self.pending_frame))
            self.pending_frame = None

    def get_buffered_size(self):
        return 0

    def defer_frame(self, frame):
        self._deferred_frame = frame

    def redeliver_frame(self):
        self.handler.handle_frame(self, self._deferred_frame)

    def ignore_call(self, *_):
        pass

    cork = uncork = pause_reading = ignore_call


class MirroredProcess(hosting.ValidatorProcess):
    def __init__(self, genesis, directory, clock):
        super().__init__(genesis, 0, get_key("vote", 0), get_key("tls", 0), directory, clock, "127.0.0.1")
        self._address, self.clock = ("127.0.0.1", 0), clock
        self.ready_frames, self.clients, self.marks_ms = [], {}, {}
        # By peer, the encoded batches that have yet to arrive. Each own batch releases one of each peer.
        self.peer_chunks, self.batch_digests = defaultdict(deque), []
        self.own_bid_count, self.vote, self.voted_view = 0, None, -1
        self._decoders = defaultdict(FrameDecoder)
        mark = self.node.stage_times.mark
        self.node.stage_times.mark = lambda stage: (self._record_stage(stage), mark(stage))

    def _create_listener(self, process_count):
        return super()._create_listener(0)

    def connect_peers(self):
        for peer in PEERS:
            self.peer_links.add_connection(peer, LocalConnection())
            self._receive_frame(peer, encode(Greeting(())))
        self.node.recovery.open_gate()

    def get_client(self, key):
        if key not in self.clients:
            self.clients[key] = LocalConnection(key, self.ready_frames)
            self.clients[key].handler = self.client_links
            self.client_links.handle_connect(self.clients[key])
        return self.clients[key]

    def mirror_vote(self, vote):
        for peer in PEERS:
            frame = encode(self.node.committee.sign_vote(vote.statement, peer, get_key("vote", peer)))
            asyncio.get_running_loop().call_soon(self._receive_frame, peer, frame)

    def release_batches(self):
        for peer, chunks in self.peer_chunks.items():
            for _ in range(min(len(chunks), 1) if self.own_bid_count > 0 else len(chunks)):
                asyncio.get_running_loop().call_soon(self._receive_chunk, peer, chunks.popleft())
        if self.own_bid_count <= 0:
            frame, self.batch_digests = encode(Acknowledgement(tuple(self.batch_digests))), []
            for peer in PEERS:
                asyncio.get_running_loop().call_soon(self._receive_frame, peer, frame)

    def deliver_client_frames(self):
        frames = self.ready_frames.copy()
        self.ready_frames.clear()
        for connection, frame in frames:
            self.client_links.handle_frame(connection, frame)

    def _send_messages(self, effects):
        super()._send_messages(effects)
        loop = asyncio.get_running_loop()
        if self.ready_frames:
            loop.call_soon(self.deliver_client_frames)
        for peer, messages in effects.peer_messages:
            for message in messages:
                if isinstance(message, Status):
                    status = replace(message, echo_us=message.sent_us, instance=peer)
                    loop.call_soon(self._receive_frame, peer, encode(status))
                elif peer in (None, 1):
                    self._mirror_message(message)

    def _mirror_message(self, message):
        if isinstance(message, BatchMessage):
            self.batch_digests.append(message.batch.digest)
            self.own_bid_count -= len(message.batch.table)
            self.release_batches()
        elif isinstance(message, Vote) and message.statement.kind == VoteKind.FINALIZE:
            self.mirror_vote(message)
        elif isinstance(message, Vote) and message.statement.view > self.voted_view and not self.vote.done():
            self.voted_view = message.statement.view
            self.vote.set_result(message)

    def _receive_chunk(self, peer, chunk):
        self._decoders[peer].buffer += chunk
        self._receive_frame(peer, self._decoders[peer].take_frame(1 << 21, True, True))

    def _receive_frame(self, peer, frame):
        self.peer_links.receive_frame(peer, self.peer_links.connections[peer], frame)

    def _record_stage(self, stage):
        # Until its finalization, the previous round's collection is complete in every step.
        if stage is not Stage.COLLECTION or (self.own_bid_count <= 0 and stage not in self.marks_ms):
            self.marks_ms[stage] = self.clock.get_monotonic_ms()


class MirroredDistrict(TimedDistrict):
    reading_minutes = 5

    def __init__(self, site_count, directory, loop):
        self._directory, self._loop, self._clock, self._vote = directory, loop, PausedClock(), None
        self._links = {peer: (FrameEncoder(), create_batch_compressor()) for peer in PEERS}
        self._sequence, self._relays, self.is_timed = 0, {}, False
        super().__init__(site_count, None)
        self._clock.offset_ms = self.time_ms
        self._task = loop.create_task(self._process.run())
        loop.run_until_complete(self._connect())

    def create_state(self, sizes_w):
        genesis = create_large_genesis(sizes_w, lambda role, index: get_key(role, index).public_key)
        keys = [
            [get_key(role, index).public_key for role in ("holder", "vote", "tls")]
            for index in range(VALIDATOR_COUNT)
        ]
        cards = tuple(ValidatorCard(f"v{index}", *item, "h", 1) for index, item in enumerate(keys))
        self._genesis = genesis = replace(genesis, validators=cards)
        self._mac_keys = [
            MacKey(get_key("bid", site), cards[0].signing_key, genesis.fingerprint)
            for site in range(len(sizes_w))
        ]
        hosting.initialize_data_directory(genesis, self._directory)
        self._process = MirroredProcess(genesis, self._directory, self._clock)
        return self._process.node.chain.tip.state

    def create_entry(self, payload, role, index):
        """Only a site's bids and a meter's readings take the way through the validator's own relay."""
        entry = sign_entry(payload, get_key(role, index), self._genesis.fingerprint)
        is_own = index % VALIDATOR_COUNT == 0 and isinstance(payload, Bid | Reading)
        self._relays[entry.public_key] = 0 if is_own else index % VALIDATOR_COUNT or 1
        return entry

    def commit(self, entries, kind=None):
        """Return once the blocks have taken all `entries`, or a solve has a new round."""
        self._prepare_entries(entries)
        gc.freeze()
        self._clock.offset_ms += max(self.time_ms - self._clock.get_time_ms(), 0)
        node, remaining_count = self._process.node, len(entries)
        while True:
            parent, (vote, times_ms) = self.state, self._loop.run_until_complete(self._run_block())
            executed = node.chain.resolve(vote.statement.block_digest)
            if executed.header.outcome.rejections:
                raise RuntimeError(f"block {executed.context.height} has rejections")
            self.state, self.time_ms = executed.state, executed.context.time_ms
            entry_count = sum(len(batch.table) for batch in executed.block.batches)
            transition = mock.Mock(
                state=self.state, documents=executed.documents, is_checkpoint=executed.header.is_checkpoint
            )
            name = name_block(parent, transition) or kind
            name = "first round" if parent.solve and parent.solve.round == 1 else name
            if self.is_timed:
                self.times_ms[name].append((entry_count, *times_ms))
            if (remaining_count := remaining_count - entry_count) <= 0 or self.state.solve:
                return

    def run(self, interval_count):
        self.declare_fallbacks()
        first_ms, step_ms = FIRST_INTERVAL * INTERVAL_MS, self.reading_minutes * MINUTE_MS
        for time_ms in range(first_ms, first_ms + interval_count * INTERVAL_MS + 1, step_ms):
            self._run_due_blocks(time_ms)
            self.time_ms, self.is_timed = max(self.time_ms, time_ms), True
            self.send_readings(time_ms)
        self._run_due_blocks(self.time_ms + MINUTE_MS)
        self._task.cancel()
        self._loop.run_until_complete(asyncio.wait([self._task]))

    def _run_due_blocks(self, end_ms):
        self.run_solve()
        while (due_ms := market.get_due_time_ms(self.state)) < end_ms:
            self.time_ms = max(self.time_ms, due_ms)
            self.commit([], "empty")
            if self.state.solve:
                self.slopes[1:] *= self.random.lognormal(0, 0.1, self.slopes[1:].shape)
            self.run_solve()

    async def _connect(self):
        process = self._process
        await process.is_listening.wait()
        process.vote = self._loop.create_future()
        process.connect_peers()
        while not process.node.may_admit(self._genesis.sites[0].bidding_key):
            await asyncio.sleep(0.01)
        for site in range(0, len(self._genesis.sites), VALIDATOR_COUNT):
            client = process.get_client(self._genesis.sites[site].bidding_key)
            process.client_links.handle_frame(client, encode(Subscribe(site, True, (), True)))

    def _prepare_entries(self, entries):
        process, by_relay = self._process, defaultdict(list)
        for entry in entries:
            by_relay[self._relays[entry.public_key]].append(entry)
        process.own_bid_count = 0
        for entry in by_relay.pop(0, ()):
            client = process.get_client(entry.public_key)
            if isinstance(entry.payload, Bid):
                process.own_bid_count += 1
                tags = self._compute_tags([entry]) * VALIDATOR_COUNT
                client.pending_frame = encode(Submit(entry.data, tags, needs_receipt=False))
            else:
                process.ready_frames.append((client, encode(Submit(entry.data))))
        for relay, items in by_relay.items():
            for start in range(0, len(items), MAX_BATCH_ENTRY_COUNT):
                part, self._sequence = items[start : start + MAX_BATCH_ENTRY_COUNT], self._sequence + 1
                batch = Batch(relay, self._sequence, tuple(entry.data for entry in part))
                frame, (encoder, compressor) = (
                    encode(BatchMessage(batch, self._compute_tags(part))),
                    self._links[relay],
                )
                process.peer_chunks[relay].append(encoder.encode(frame, compressor, get_batch_end(frame)))
                process.batch_digests.append(batch.digest)

    def _compute_tags(self, entries):
        bids = [entry for entry in entries if isinstance(entry.payload, Bid)]
        return b"".join([self._mac_keys[bid.payload.site].compute_tag(bid.digest) for bid in bids])

    async def _run_block(self):
        process, clock = self._process, self._clock
        process.marks_ms.clear()
        clock.resume()
        start_ms, start_s = clock.get_monotonic_ms(), np.array((time.thread_time(), time.process_time()))
        if self._vote:
            process.mirror_vote(self._vote)
        if not process.own_bid_count:
            process.release_batches()
        self._loop.call_soon(process.deliver_client_frames)
        process.notify_clock_change()
        await asyncio.wait([process.vote, self._task], timeout=BLOCK_TIMEOUT_S, return_when="FIRST_COMPLETED")
        if self._task.done():
            self._task.result()
        clock.pause()
        self._vote, process.vote = process.vote.result(), self._loop.create_future()
        cpu_ms = 1000 * (np.array((time.thread_time(), time.process_time())) - start_s)
        marks_ms = [process.marks_ms.get(stage, start_ms) - start_ms for stage in STAGES]
        return self._vote, (*marks_ms, clock.get_monotonic_ms() - start_ms, *cpu_ms)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=40_000)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--intervals", type=int, default=2)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch.object(hosting, "choose_worker_count", return_value=options.workers),
    ):
        district = MirroredDistrict(options.sites, Path(directory), uvloop.new_event_loop())
        district.run(options.intervals)
    columns = ("blocks", "entries", *STAGES.values(), "voted", "loop CPU", "all CPU")
    print(f"{'median ms':30}", *(f"{name:>8}" for name in columns))
    for kind, rows in sorted(district.times_ms.items()):
        print(f"{kind:30}", *(f"{value:8.0f}" for value in (len(rows), *np.median(rows, axis=0))))


if __name__ == "__main__":
    main()
