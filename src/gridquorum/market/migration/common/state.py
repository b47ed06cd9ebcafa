"""The members and the outer records of a state of rules 1 or 2."""

from typing import Any

from gridquorum.market.migration import layout_1, layout_2, layout_3
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.members import Members
from gridquorum.protocol.merkle import derive_salt

OldState = layout_1.State | layout_2.State


def decode_members(genesis: Genesis, old: OldState) -> Members:
    return Members(genesis, decode(old.encoded_changes, tuple[AppliedChange, ...]))


def list_member_sites(members: Members) -> list[int]:
    """Return the sites that are no grid connection."""
    return [site for site, card in enumerate(members.sites) if not card.is_grid_connection]


def copy_state(old: OldState, account_fields: Fields, **overrides: Any) -> layout_3.State:
    secret = derive_salt(encode([standing.salt for standing in old.standings]))
    accounts = copy_record(old.accounts, layout_3.Accounts, secret=secret, **account_fields)
    return copy_record(old, layout_3.State, accounts=accounts, **overrides)
