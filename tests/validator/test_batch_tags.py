"""How a batch's MACs travel and are checked."""

import pytest

from gridquorum.protocol.authenticators import TAG_SIZE, MacKey, split_tags
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.payloads import Bid, SolveRequest
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.messages import BatchMessage, get_batch_end
from gridquorum.validator.signatures.cache import SignatureCache
from tests.market.district import create_genesis, create_key


def test_each_validator_gets_its_own_tags_whatever_the_authenticators_lengths():
    first, second, zeros = b"a" * 15 + b"\0", b"b" * TAG_SIZE, bytes(TAG_SIZE)
    authenticators = [first + second + b"surplus", b"", second + b"c"]
    assert split_tags(authenticators, 2) == [first + zeros + second, second + zeros + b"c" + zeros[1:]]
    assert split_tags([b"", b""], 2) == [b"", b""]


def test_only_a_batch_with_tags_joins_the_compressed_stream():
    batch = Batch(0, 0, (b"entry",))
    frame = encode(BatchMessage(batch, bytes(TAG_SIZE)))
    assert frame[: get_batch_end(frame)].endswith(encode(batch))
    assert get_batch_end(encode(BatchMessage(batch))) == 0


@pytest.mark.parametrize(
    ("has_request", "forged_indexes", "change_tags", "expected"),
    [
        (False, (), lambda tags: tags, []),
        (False, (1,), lambda tags: tags, [1]),
        (False, (), lambda tags: tags[:-1], [2]),
        (False, (), lambda tags: tags[16:32] + tags[:16] + tags[32:], [0, 1]),
        (True, (), lambda tags: tags, [0]),
        # Without the first entry's tag, the rest equals the expected tags of the bids.
        (True, (), lambda tags: tags[16:], [0, 1, 2]),
    ],
)
def test_only_a_bid_with_its_own_tag_needs_no_signature(has_request, forged_indexes, change_tags, expected):
    genesis, key = create_genesis(3), create_key("vote", 0)
    district, site_keys = genesis.fingerprint, [create_key("bid", site) for site in range(3)]
    payloads = [Bid(site, 1, 1, bytes(768)) for site in range(3)]
    if has_request:
        payloads[0] = SolveRequest(0, 1)
    entries = [sign_entry(*pair, district) for pair in zip(payloads, site_keys, strict=True)]
    tags = b"".join(
        MacKey(site_key, key.public_key, district).compute_tag(entry.digest)
        for site_key, entry in zip(site_keys, entries, strict=True)
    )
    authenticator = BatchAuthenticator(key, district, genesis.sites, SignatureCache(district, 3))
    batch = Batch(0, 0, tuple(entry.data for entry in entries), forged_indexes)
    assert authenticator.check_tags(batch, change_tags(tags)).untagged_indexes.tolist() == expected
