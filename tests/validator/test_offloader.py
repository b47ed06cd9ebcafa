"""No backlog of signature checks delays a batch of bids."""

from functools import partial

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
from gridquorum.validator.signatures.offloader import Offloader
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


@pytest.mark.parametrize("tags", [TAGS, b""], ids=["by MAC", "by signature"])
def test_bids_do_not_wait_for_the_checks_of_their_relays_readings(tags):
    cache, outbox, delivered = SignatureCache(DISTRICT, SITE_COUNT), Outbox(), []
    authenticator = BatchAuthenticator(KEY, DISTRICT, GENESIS.sites, cache)
    offloader = Offloader(cache, authenticator, Limits(SITE_COUNT, 4), 1, outbox)
    for entries in (READINGS, BIDS):
        batch = Batch(1, 0, tuple(entry.data for entry in entries))
        offloader.add_batch(BatchMessage(batch, tags), partial(delivered.append, entries))
        offloader.start_jobs()
    assert delivered == [BIDS]
    (job,) = outbox.take_effects().jobs
    job.finish(job.run())
    assert delivered == [BIDS, READINGS]
