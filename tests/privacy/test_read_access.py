"""Asks a real validator node for everything, with each member's key."""

from typing import NamedTuple

import pytest

from gridquorum import market
from gridquorum.network.clock import SystemClock
from gridquorum.protocol.client_messages import Query, Read, ReadResult, Subscribe
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.store import Store
from gridquorum.validator.node import Node
from tests.audit.ledgers import OFFICE, PLANT, get_ledger, write_copy

OUTSIDERS = ("other owner", "other bidding", "other meter", "feeder owner", "check meter")


class Client(NamedTuple):
    remote_key: bytes


class Validator:
    """Stands in a round of a solve, after some bills. The plant is the site to protect."""

    def __init__(self, directory):
        ledger = get_ledger()
        self.height = ledger.find_height(
            lambda stored: (
                (outcome := stored.block.header.outcome).bills and outcome.open_solve and stored.certificate
            )
        )
        self.blocks = ledger.blocks[: self.height]
        write_copy(directory, ledger._replace(blocks=self.blocks))
        self.disk, keys = FileDisk(directory), ledger.district.keys
        store = Store.open(self.disk, ledger.genesis.fingerprint)
        self.node = Node(ledger.genesis, 0, keys.validators[0].signing, store, SystemClock(), bytes(32))
        self.keys = {"auditor": keys.auditor, "feeder owner": keys.feeders[0].owner}
        self.keys["check meter"] = keys.feeders[0].check_meter
        for prefix, site in (("own", PLANT), ("other", OFFICE)):
            self.keys |= {f"{prefix} {role}": key for role, key in vars(keys.sites[site]).items()}

    def ask(self, role, messages):
        client = Client(self.keys[role].public_key)
        for message in messages:
            self.node.receive_from_client(client, message)
        self.node.clients.disconnect(client)
        effects = self.node.take_effects()
        return [message for _, message in effects.client_messages] if effects else []

    def find_secrets(self, answers):
        """Return the kinds of the plant's private data that appear in `answers`."""
        entries = [entry for stored in self.blocks for entry in stored.block.entries]
        bill_blocks = [s for s in self.blocks if DocumentKind.BILLS in s.block.header.outcome.document_kinds]
        secrets = {
            "bids": [
                encode(e.payload) for e in entries if e.public_key == self.keys["own bidding"].public_key
            ],
            "readings": [
                encode(e.payload) for e in entries if e.public_key == self.keys["own meter"].public_key
            ],
            "bills": [stored.documents[0][1 + PLANT] for stored in bill_blocks],
            "request": [market.get_request(self.node.chain.tip.state, PLANT).leaf],
        }
        data = encode(answers)
        return {kind for kind, items in secrets.items() if any(item in data for item in items)}


@pytest.fixture(scope="module")
def validator(tmp_path_factory):
    validator = Validator(tmp_path_factory.mktemp("validator"))
    yield validator
    validator.disk.close()


@pytest.mark.parametrize(
    ("role", "secrets"),
    [
        *((role, set()) for role in OUTSIDERS),
        ("own meter", {"readings"}),
        ("own owner", {"bids", "readings", "bills"}),
        ("own bidding", {"bids", "readings", "bills"}),
        ("auditor", {"bids", "readings"}),
    ],
)
def test_every_query_at_every_height_gives_only_what_the_key_may_read(validator, role, secrets):
    heights = [None, *range(validator.height + 2)]
    answers = validator.ask(role, [Read(1, query, height) for query in Query for height in heights])
    assert sum(isinstance(answer, ReadResult) for answer in answers) >= 4 * validator.height
    assert validator.find_secrets(answers) == secrets


@pytest.mark.parametrize("is_relay", [False, True])
@pytest.mark.parametrize("role", [*OUTSIDERS, "own meter", "auditor"])
def test_only_the_site_can_subscribe_to_its_requests(validator, role, is_relay):
    with pytest.raises(DecodeError, match="does not belong to site"):
        validator.ask(role, [Subscribe(PLANT, is_relay)])
    for subscriber, site, secrets in (
        (role, None, set()),
        ("other bidding", OFFICE, set()),
        ("own bidding", PLANT, {"request"}),
    ):
        updates = validator.ask(subscriber, [Subscribe(site, is_relay)])
        assert len(updates) == 1 and validator.find_secrets(updates) == secrets
