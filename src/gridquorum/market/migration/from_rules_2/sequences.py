"""The sequence numbers of the types of entry that rules 1 did not have."""

from collections.abc import Iterator

from gridquorum.market.membership.roster import Roster
from gridquorum.market.migration.from_rules_2 import layout
from gridquorum.market.migration.sequences import UsedSequence
from gridquorum.protocol.changes import KeyReplacement
from gridquorum.protocol.payloads import FeederRestriction
from gridquorum.protocol.payments import PaymentBatch, Tariff


def iterate_used_sequences(old: layout.State, roster: Roster) -> Iterator[UsedSequence]:
    for signer, approval in old.accounts.clearing.approvals.items():
        yield signer, PaymentBatch, max(approval.sequence, old.time_ms)
    for restrictions in old.restrictions:
        yield from ((item.signer, FeederRestriction, item.sequence) for item in restrictions.values())
    # After a revocation, the tariff's number may be the revoked key's.
    changes = [item.change for item in roster.members.changes]
    new_keys = {change.new_key for change in changes if isinstance(change, KeyReplacement)}
    for site, tariff in old.accounts.tariffs.items():
        if (key := roster.sites[site].bidding_key) not in new_keys:
            yield key, Tariff, tariff.sequence
