"""Which member may read what. Validators enforce it, and clients check their answers by it."""

from typing import Final

from gridquorum.protocol.client_messages import Query
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import INTERVAL_MS

SITE_QUERIES: Final = (Query.OWN_BILL, Query.OWN_ROW, Query.OWN_FINAL_BILL)


def find_denial_cause(query: Query, reader_key: PublicKey, members: Members) -> str | None:
    """Return None if the member may make this query."""
    if query is Query.BLOCK and not may_read_blocks(reader_key, members):
        return "only validators and auditors may read blocks"
    if query in SITE_QUERIES and find_own_site(reader_key, members) is None:
        return "only a site's owner or bidding key may read its bill or its own row"
    return None


def may_read_rows(key: PublicKey, members: Members, time_ms: int) -> bool:
    """Whether the key may read all rows of the schedule in force at `time_ms`."""
    final_interval = members.final_intervals_by_key.get(key)
    return final_interval is None or time_ms // INTERVAL_MS <= final_interval


def may_read_blocks(key: PublicKey, members: Members) -> bool:
    """Blocks hold every site's bids, from which its marginal costs can be inferred."""
    return key in members.auditor_keys or any(
        key in (card.owner_key, card.signing_key) for card in members.validators
    )


def find_own_site(reader_key: PublicKey, members: Members) -> int | None:
    """Return the site whose private data the key may read. A meter's key may read none."""
    return members.sites_by_reader_key.get(reader_key)


def get_own_keys(reader_key: PublicKey, members: Members, height: int) -> set[PublicKey]:
    """Return the signers whose entries `Query.OWN_ENTRIES` covers. A meter cannot read its site's bids."""
    if (site := find_own_site(reader_key, members)) is None:
        return {reader_key}
    keys = set(members.site_signers[site])
    # A change that takes a meter's key moves none of its earlier entries to the new holder.
    for key, (release_height, earlier_sites) in members.released_keys.items():
        if height <= release_height:
            keys = keys | {key} if site in earlier_sites else keys - {key}
    return keys | {reader_key}
