"""Bid ranges, cases and claims."""

from gridquorum.market.credit.claims import Claim
from gridquorum.market.credit.credit import CreditState
from gridquorum.market.credit.flag_queue import FlagQueue
from gridquorum.market.credit.ranges import Credit, Redispatch
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record


def migrate_credit(old: layout_4.State) -> CreditState:
    # With all of its imbalance as `moved_w`, a claim is charged as under rules 4.
    claims = tuple(copy_record(item, Claim, moved_w=abs(item.imbalance_w)) for item in old.credit.claims)
    redispatches = {
        interval: copy_record(
            item,
            Redispatch,
            largest_traded_w={site: (power_w, 0) for site, power_w in item.largest_traded_w.items()},
        )
        for interval, item in old.credit.ranges.redispatches.items()
    }
    ranges = copy_record(old.credit.ranges, Credit, redispatches=redispatches)
    return copy_record(old.credit, CreditState, ranges=ranges, claims=claims, flag_queue=FlagQueue())
