"""A scripted ledger with real certificates, served by minimal validators over real connections."""

from collections import defaultdict

import numpy as np
from msgspec import structs

from gridquorum.network import ConnectionLimits, listen
from gridquorum.protocol import client_messages as messages
from gridquorum.protocol.blocks import (
    Batch,
    Block,
    Context,
    FinalizedBlock,
    Header,
    build_entry_tree,
    hash_batches,
)
from gridquorum.protocol.encoding import ZERO_DIGEST, decode_union, encode, encode_vector32, encode_vector64
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.genesis import Bounds, Genesis, MeterCard, SiteCard, ValidatorCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import (
    OpenSolve,
    Outcome,
    Rejection,
    Request,
    ScheduleReference,
    ScheduleRow,
    ScheduleSummary,
    Trigger,
)
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.steps import compute_step_bits
from gridquorum.protocol.stored_parameters import store_parameters
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
from gridquorum.protocol.votes import Certificate, Committee, Statement, VoteKind

SITE_COUNT = 3
FIRST_INTERVAL = 96 * 20_000
LIMITS = ConnectionLimits(1 << 16, 1 << 30, 1 << 20, 1 << 24)


def create_key(role, index=0):
    return SigningKey(f"{role} {index}".encode().ljust(32))


def fill_vector(value):
    return np.full(VECTOR_SHAPE, value, np.int64)


def create_genesis(ports):
    validators = tuple(
        ValidatorCard(f"v{index}", *[create_key("validator", index).public_key] * 3, "127.0.0.1", port)
        for index, port in enumerate(ports)
    )
    sites = tuple(
        SiteCard(
            f"site-{site}",
            create_key("owner", site).public_key,
            create_key("site", site).public_key,
            MeterCard("meter", create_key("meter", site).public_key, (10**6, 10**6)),
            None,
            False,
            (Bounds(10**6, 10**6), Bounds(10**6, 10**6)),
        )
        for site in range(SITE_COUNT)
    )
    auditors = (create_key("auditor").public_key,)
    return Genesis(
        "test", FIRST_INTERVAL, validators, sites, (), auditors, store_parameters(MarketParameters())
    )


class FakeLedger:
    """Also has the read methods of a validator's store."""

    def __init__(self, genesis):
        self.genesis = genesis
        self.committee = Committee.from_genesis(genesis)
        self.blocks, self.proofs = {}, {}
        self.height = self.solve = self.round = 0
        # The open round, and the view that opened it.
        self._opening = None, 0
        self.first_interval = FIRST_INTERVAL
        self.price, self.reference_w, self.step_w, self.shift_w = 0.1, 0, 2**20, fill_vector(0)
        self.requests = self.schedule = self.schedule_reference = None
        self.pending, self.rejections, self.latest_bids = [], {}, {}

    def open_round(self):
        if self.round == 0:
            self.solve, self.latest_bids = self.solve + 1, {}
        self.round += 1
        return self.finalize()

    def publish(self):
        self.round = 0
        return self.finalize(publishes=True)

    def finalize(self, publishes=False):
        self.height += 1
        entries = self.pending.copy()
        self.pending.clear()
        for entry in entries:
            if isinstance(entry.payload, Bid) and entry.payload.solve == self.solve:
                self.latest_bids[entry.payload.site] = entry.payload
        prices = encode_vector64(fill_vector(round(self.price * PRICE_SCALE)))
        if publishes:
            summary = ScheduleSummary(self.solve, self.first_interval, prices, encode_vector32(self.shift_w))
            self.schedule = Document(map(encode, [summary, *map(self._create_row, range(SITE_COUNT))]))
            self.schedule_reference = ScheduleReference(self.solve, self.height, self.schedule.root)
        rejections = tuple(
            Rejection(index, None, self.rejections[entry.digest])
            for index, entry in enumerate(entries)
            if entry.digest in self.rejections
        )
        outcome = Outcome(prices, self._create_open_solve(), None, self.schedule_reference, rejections, ())
        batches = (Batch(0, self.height, tuple(entry.data for entry in entries)),) if entries else ()
        parent = self.proofs.get(self.height - 1)
        parent_digest = parent.header.digest if parent else ZERO_DIGEST
        context = Context(0, self.height, self.height, self.height - 1, parent_digest, 0, self.round > 1)
        entries_root = build_entry_tree(batches).root
        header = Header(context, hash_batches(batches), entries_root, ZERO_DIGEST, False, (), encode(outcome))
        documents = (self.schedule.leaves,) if publishes else ()
        self.blocks[self.height] = FinalizedBlock(Block(header, batches), documents, None)
        self.proofs[self.height] = self.create_proof(header)
        return header

    def create_proof(self, header, first_signer=0):
        statement = Statement(VoteKind.FINALIZE, header.context.epoch, header.context.view, header.digest)
        signers = tuple(range(first_signer, first_signer + self.committee.quorum))
        votes = [
            self.committee.sign_vote(statement, index, create_key("validator", index)) for index in signers
        ]
        return Proof((header,), Certificate(statement, signers, tuple(vote.signature for vote in votes)))

    def create_update(self, site, receipts=()):
        request = self.requests.get_inclusion(site) if self.requests and site is not None else None
        row = self.schedule.get_inclusion(1 + site) if self.schedule and site is not None else None
        return messages.Update(self.proofs[self.height], request, row, receipts)

    def get_heard_round(self, site):
        return self.latest_bids[site].round if site in self.latest_bids else 0

    def read_proof(self, height):
        return self.proofs.get(height)

    def read_block(self, height):
        return self.blocks.get(height)

    def prove_leaves(self, height, document, indexes):
        return None

    def prove_entries(self, height, keys):
        return None

    def read_documents(self, height):
        return self.blocks[height].documents if height in self.blocks else None

    def _create_row(self, site):
        if bid := self.latest_bids.get(site):
            return ScheduleRow(site, self.first_interval, bid.round, bid.power_w)
        return ScheduleRow(site, self.first_interval, 0, encode_vector32(fill_vector(1000 * site)))

    def _create_open_solve(self):
        self.requests = None
        if self.round == 0:
            return None
        vectors = (
            encode_vector32(fill_vector(self.reference_w)),
            compute_step_bits(fill_vector(self.step_w)).tobytes(),
        )
        self.requests = Document(
            encode(Request(site, self.get_heard_round(site), *vectors)) for site in range(SITE_COUNT)
        )
        shift_w, root = encode_vector32(self.shift_w), self.requests.root
        fields = self.solve, Trigger.ROLL, self.first_interval, self.round, False, 0, shift_w, root
        if self._opening[0] != (self.solve, self.round):
            self._opening = (self.solve, self.round), self.height
        return OpenSolve(*fields, view=self._opening[1])


class FakeValidator:
    """`mode` is "honest", "hang" (ignores everything), "drop" (entries) or "withhold" (updates)."""

    def __init__(self):
        self.mode, self.ledger, self.listener, self.answer_read = "honest", None, None, None
        self.subscriptions, self.awaited, self.entries, self.connections = {}, defaultdict(set), [], []

    def handle_connect(self, connection):
        self.connections.append(connection)

    def handle_disconnect(self, connection):
        self.connections.remove(connection)
        self.subscriptions.pop(connection, None)

    def handle_frame(self, connection, frame):
        match message := decode_union(frame, messages.ClientMessage):
            case messages.Subscribe():
                self.subscriptions[connection] = message
                if self.ledger.height:
                    self._push(connection)
            case messages.Submit():
                self.entries.append(entry := parse_entry(message.entry))
                if self.mode in ("honest", "withhold"):
                    self.ledger.pending.append(entry)
                    self.awaited[connection].add(entry.digest)
            case messages.Read() if self.mode != "hang":
                connection.send(encode(self.answer_read(message, connection.remote_key)))

    def announce(self):
        ledger = self.ledger
        block = ledger.blocks[ledger.height].block
        for connection in self.connections:
            receipts = tuple(
                messages.Receipt(entry.digest, block.entry_tree.get_path(index))
                for index, entry in enumerate(block.entries)
                if entry.digest in self.awaited[connection]
            )
            subscription = self.subscriptions.get(connection)
            is_due = subscription and (
                subscription.is_relay or ledger.get_heard_round(subscription.site) != ledger.round - 1 > -1
            )
            if receipts or is_due:
                self._push(connection, receipts)

    def _push(self, connection, receipts=()):
        if self.mode in ("honest", "drop"):
            subscription = self.subscriptions.get(connection)
            connection.send(encode(self.ledger.create_update(subscription and subscription.site, receipts)))


class FakeCluster:
    @classmethod
    async def start(cls, validator_count=4):
        cluster = cls()
        cluster.validators = [FakeValidator() for _ in range(validator_count)]
        for index, validator in enumerate(cluster.validators):
            grant = (LIMITS, validator)
            key = create_key("validator", index)
            validator.listener = await listen("127.0.0.1", 0, key, ZERO_DIGEST, lambda _, grant=grant: grant)
        cluster.genesis = create_genesis([validator.listener.port for validator in cluster.validators])
        cluster.ledger = FakeLedger(cluster.genesis)
        for validator in cluster.validators:
            # The fingerprint depends on the ports, which are known only after listening.
            validator.ledger, validator.listener.district = cluster.ledger, cluster.genesis.fingerprint
        return cluster

    def announce(self):
        for validator in self.validators:
            validator.announce()

    def get_subscription_count(self):
        return sum(len(validator.subscriptions) for validator in self.validators)


def forge_proof(proof):
    """Change the header and keep the certificate."""
    return Proof((structs.replace(proof.header, state_root=b"x" * 32),), proof.certificate)
