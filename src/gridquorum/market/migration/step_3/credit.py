"""Bid ranges, cases and claims."""

from msgspec.structs import replace

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.layout_3 import Cases, Resolution
from gridquorum.market.migration.layout_4 import Credit, CreditState, Redispatch
from gridquorum.market.migration.protocol_records import Flag, Ruling
from gridquorum.protocol.cases import Verdict

RULE_FEEDER_GAP, RULE_DISTRICT_GAP, RULE_FALSE_METER = "feeder_gap", "district_gap", "false_meter"


def migrate_credit(old: layout_3.State) -> CreditState:
    accounts = old.accounts
    redispatches = {
        interval: copy_record(item, Redispatch, largest_traded_w={})
        for interval, item in accounts.credit.redispatches.items()
    }
    # Existing losses count in both directions.
    ranges = copy_record(
        accounts.credit,
        Credit,
        buyback_losses_micros=0 * accounts.credit.available_micros,
        redispatches=redispatches,
    )
    return copy_record(
        accounts, CreditState, ranges=ranges, cases=_migrate_cases(accounts), charged_solves=()
    )


def _migrate_cases(accounts: layout_3.Accounts) -> Cases:
    """A ruling that awaited late readings also applies to the first open interval, which has their energy.

    A balance with a new gap case is left to that case's ruling, since its gap may have another cause.
    """
    cases = accounts.cases
    flags = (*(case.flag for case in cases.open_cases.values()), *(item.flag for item in cases.resolutions))
    feeders = {
        flag.feeder for flag in flags if flag.rule in (RULE_FEEDER_GAP, RULE_DISTRICT_GAP, RULE_FALSE_METER)
    }
    repeated = (
        _repeat_ruling(item) for item in accounts.funds.provisional_rulings if item.feeder not in feeders
    )
    return replace(cases, resolutions=(*repeated, *cases.resolutions))


def _repeat_ruling(old: layout_3.ProvisionalRuling) -> Resolution:
    """Without a case's number, it has no penalty."""
    flag = Flag(None, RULE_DISTRICT_GAP if old.feeder is None else RULE_FEEDER_GAP, feeder=old.feeder)
    verdict = Verdict.CHECK_METER_FALSE if old.liable_site is None else Verdict.SITE_LIABLE
    return Resolution(flag, Ruling(0, 0, verdict, old.liable_site))
