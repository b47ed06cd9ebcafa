"""Funds and arrears. Release 0.2.0 recorded neither who bore a default, nor when rent or a gap arose."""

import numpy as np

from gridquorum.market.members.roster import Roster
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.from_rules_2 import layout
from gridquorum.market.settlement.amounts import split_amount, sum_amounts
from gridquorum.market.settlement.bills import Funds
from gridquorum.market.settlement.clearing import Clearing
from gridquorum.market.settlement.waterfall import Allocation
from gridquorum.protocol.units import Int64Array


def migrate_account_fields(old: layout.State, roster: Roster) -> Fields:
    clearing, funds = old.accounts.clearing, old.accounts.funds
    # The energy of the periods that are not cleared stands in for the unknown weights.
    energy_qwh = np.sum([item.energy_qwh for item in (*clearing.closed_periods, clearing.open_period)], 0)
    energy_qwh[roster.topology.member_sites] += 1
    return {
        "funds": copy_record(
            funds,
            Funds,
            feeder_weights_qwh=energy_qwh,
            district_weights_qwh=energy_qwh,
            recent_rents_micros=(max(funds.rent_micros, 0),),
        ),
        "clearing": copy_record(
            clearing, Clearing, allocations=_estimate_allocations(clearing.arrears_micros, energy_qwh)
        ),
    }


def _estimate_allocations(arrears_micros: Int64Array, energy_qwh: Int64Array) -> tuple[Allocation, ...]:
    """If every member is in arrears, the balancing account has charged them all."""
    if not arrears_micros.any():
        return ()
    weights_qwh = energy_qwh * (arrears_micros == 0)
    weights_qwh = weights_qwh if weights_qwh.any() else energy_qwh
    return (Allocation(arrears_micros, split_amount(sum_amounts(arrears_micros), weights_qwh)),)
