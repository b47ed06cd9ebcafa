"""The sequence numbers of the types of entry that rules 1 did not have."""

from collections.abc import Iterator

from gridquorum.market.migration import layout_2
from gridquorum.market.migration.common.sequences import PayloadTag, UsedSequence
from gridquorum.protocol.changes import KeyReplacement
from gridquorum.protocol.members import Members


def iterate_used_sequences(old: layout_2.State, members: Members) -> Iterator[UsedSequence]:
    for signer, approval in old.accounts.clearing.approvals.items():
        yield signer, PayloadTag.PAYMENT_BATCH, max(approval.sequence, old.time_ms)
    for restrictions in old.restrictions:
        for restriction in restrictions.values():
            yield restriction.signer, PayloadTag.FEEDER_RESTRICTION, restriction.sequence
    # After a revocation, the tariff's number may be the revoked key's.
    changes = [item.change for item in members.changes]
    new_keys = {change.new_key for change in changes if isinstance(change, KeyReplacement)}
    for site, tariff in old.accounts.tariffs.items():
        if (key := members.sites[site].bidding_key) not in new_keys:
            yield key, PayloadTag.TARIFF, tariff.sequence
