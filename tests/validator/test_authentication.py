from types import SimpleNamespace

import numpy as np

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.entry_table import check_signatures
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.signatures import cache
from gridquorum.validator.signatures.cache import SignatureCache

DISTRICT = bytes(32)


def test_resent_entry_is_verified_once_and_does_not_vouch_for_a_garbled_copy(monkeypatch):
    site_key, checked_entries = SigningKey.generate(), []

    def record_checks(table, indexes, district, lanes):
        checked_entries.extend(table[index].data for index in indexes)
        return check_signatures(table, indexes, district, lanes)

    monkeypatch.setattr(cache, "check_signatures", record_checks)
    sites = [SimpleNamespace(bidding_key=site_key.public_key)]
    authenticator = BatchAuthenticator(SigningKey.generate(), DISTRICT, sites, SignatureCache(DISTRICT, 1))
    signed = sign_entry(SolveRequest(0, 1), site_key, DISTRICT).data
    garbled = signed[:40] + bytes([signed[40] ^ 1]) + signed[41:]
    for relay in range(2):
        assert authenticator.is_authentic(Batch(relay, 0, (signed,)), np.arange(1))
        assert not authenticator.is_authentic(Batch(relay, 1, (garbled,)), np.arange(1))
    assert checked_entries == [signed, garbled]
