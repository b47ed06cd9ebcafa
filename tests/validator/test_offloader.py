"""Workers parse a relay's batches, and whatever they spend on one is charged to that relay."""

import pytest

from gridquorum.protocol.authenticators import MacKey
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.effects import Outbox
from gridquorum.validator.limits import Limits
from gridquorum.validator.messages import BatchMessage
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.offloader import PARSING_CHECK_COUNT, Offloader
from tests.market.district import create_genesis, create_key

SITE_COUNT = 12
GENESIS, KEY = create_genesis(SITE_COUNT), create_key("vote", 0)
DISTRICT, SITE_KEYS = GENESIS.fingerprint, [create_key("bid", site) for site in range(SITE_COUNT)]
BIDS = [sign_entry(Bid(site, 1, 1, bytes(768)), key, DISTRICT) for site, key in enumerate(SITE_KEYS)]
READINGS = [sign_entry(Reading(1, 0, (0, 0, 0, 0), bytes(32)), key, DISTRICT) for key in SITE_KEYS]
TAGS = b"".join(
    MacKey(key, KEY.public_key, DISTRICT).compute_tag(bid.digest)
    for key, bid in zip(SITE_KEYS, BIDS, strict=True)
)


class Receiver:
    def __init__(self):
        cache, self.outbox, self.delivered = SignatureCache(DISTRICT, SITE_COUNT), Outbox(), []
        authenticator = BatchAuthenticator(KEY, DISTRICT, GENESIS.sites, cache)
        self.offloader = Offloader(cache, authenticator, Limits(SITE_COUNT, 4), 1, self.outbox)

    def add_batch(self, name, entry_bytes, tags=b"", relay=1):
        message = BatchMessage(Batch(relay, 0, tuple(entry_bytes)), tags)
        self.offloader.add_batch(message, lambda _: self.delivered.append(name))

    def take_jobs(self):
        self.offloader.start_jobs()
        return effects.jobs if (effects := self.outbox.take_effects()) else []

    def run_jobs(self):
        while jobs := self.take_jobs():
            for job in jobs:
                job.finish(job.run())


@pytest.mark.parametrize("entry_count", [1, SITE_COUNT], ids=["inline", "in a job"])
def test_malformed_batch_is_dropped_without_an_error(entry_count):
    receiver = Receiver()
    receiver.add_batch("malformed", [BIDS[0].data[:-2]] * entry_count)
    receiver.add_batch("valid", [BIDS[0].data], TAGS)
    receiver.run_jobs()
    assert receiver.delivered == ["valid"]


@pytest.mark.parametrize("tags", [TAGS, b""], ids=["by MAC", "by signature"])
def test_bids_do_not_wait_for_the_checks_of_their_relays_readings(tags):
    receiver = Receiver()
    receiver.add_batch("readings", [entry.data for entry in READINGS])
    (parsing,) = receiver.take_jobs()
    parsing.finish(parsing.run())
    assert len(receiver.take_jobs()) == 1
    receiver.add_batch("bids", [entry.data for entry in BIDS], tags)
    receiver.run_jobs()
    assert receiver.delivered == ["bids"]


def test_checks_of_bids_without_tags_are_charged_with_their_relays_next_batch():
    receiver = Receiver()
    receiver.add_batch("untagged", [entry.data for entry in BIDS])
    receiver.run_jobs()
    for relay, owed_count in ((2, 0), (1, SITE_COUNT), (1, 0)):
        receiver.offloader.check_count = 0
        receiver.add_batch("next", [BIDS[0].data], TAGS, relay)
        assert receiver.offloader.check_count == PARSING_CHECK_COUNT + owed_count
