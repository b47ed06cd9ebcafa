from types import SimpleNamespace

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.signatures.cache import SignatureCache

DISTRICT = bytes(32)


def test_resent_entry_is_verified_once_and_does_not_vouch_for_a_garbled_copy(monkeypatch):
    site_key, checked_entries, is_signature_valid = SigningKey.generate(), [], Entry.is_signature_valid

    def record_check(entry, district):
        checked_entries.append(entry.data)
        return is_signature_valid(entry, district)

    monkeypatch.setattr(Entry, "is_signature_valid", record_check)
    sites = [SimpleNamespace(bidding_key=site_key.public_key)]
    authenticator = BatchAuthenticator(SigningKey.generate(), DISTRICT, sites, SignatureCache(DISTRICT, 1))
    signed = sign_entry(SolveRequest(0, 1), site_key, DISTRICT).data
    garbled = signed[:40] + bytes([signed[40] ^ 1]) + signed[41:]
    for relay in range(2):
        assert authenticator.is_authentic(Batch(relay, 0, (signed,)))
        assert not authenticator.is_authentic(Batch(relay, 1, (garbled,)))
    assert checked_entries == [signed, garbled]
