"""Positions, funds, cases, and what limits a site's trading."""

from gridquorum.market.credit.cases import Cases
from gridquorum.market.credit.conduct import Conduct
from gridquorum.market.members.roster import Roster
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.from_rules_1 import layout
from gridquorum.market.settlement.settlement import Funds


def migrate_account_fields(old: layout.State, roster: Roster) -> Fields:
    return {"funds": copy_record(old.accounts.funds, Funds), "cases": copy_record(old.accounts.cases, Cases)}


def migrate_state_fields(old: layout.State, roster: Roster) -> Fields:
    return {"conduct": copy_record(old.conduct, Conduct)}
