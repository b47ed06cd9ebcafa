"""Funds and arrears. Release 0.2.0 recorded neither who bore a default, nor when rent or a gap arose."""

import numpy as np

from gridquorum.market.membership.roster import Roster
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.from_rules_2 import layout
from gridquorum.market.settlement.amounts import split_amount, sum_amounts
from gridquorum.market.settlement.bills import Funds
from gridquorum.market.settlement.calls import MAX_EARLIER_MICROS, Calls
from gridquorum.market.settlement.clearing import Clearing
from gridquorum.market.settlement.waterfall import Allocation
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, Int64Array


def migrate_account_fields(old: layout.State, roster: Roster) -> Fields:
    clearing, funds, calls = old.accounts.clearing, old.accounts.funds, old.accounts.clearing.calls
    # The energy of the periods that are not cleared stands in for the unknown weights.
    energy_qwh = np.sum([item.energy_qwh for item in (*clearing.closed_periods, clearing.open_period)], 0)
    energy_qwh[roster.topology.member_sites] += 1
    zeros = np.zeros_like(calls.called_micros)
    # The earlier receipts are unknown, so any reversal may concern one of them.
    earlier_micros = np.full_like(zeros, MAX_EARLIER_MICROS)
    return {
        "funds": copy_record(
            funds,
            Funds,
            feeder_weights_qwh=energy_qwh,
            district_weights_qwh=energy_qwh,
            inherited_gaps_micros=np.zeros((len(energy_qwh), 2), np.int64),
            recent_rents_micros=(max(funds.rent_micros, 0),),
        ),
        "clearing": copy_record(
            clearing,
            Clearing,
            calls=Calls(
                calls.called_micros, calls.overdue_micros, zeros, zeros, earlier_micros, calls.due_ms
            ),
            recurring_micros=clearing.open_period.amounts_micros - funds.held_micros,
            allocations=_estimate_allocations(
                clearing.arrears_micros, _estimate_cleared_energy(old.accounts, roster, energy_qwh)
            ),
        ),
    }


def _estimate_cleared_energy(accounts: layout.Accounts, roster: Roster, energy_qwh: Int64Array) -> Int64Array:
    """Return the sites' weights in a cleared period, from their `energy_qwh` in the later ones.

    A site that has joined since had none. One that has left since had its mean power throughout.
    """
    members, clearing, weights_qwh = roster.topology.members, accounts.clearing, energy_qwh.copy()
    first_interval = (*clearing.closed_periods, clearing.open_period)[0].first_interval
    interval_count = accounts.unsettled_interval - first_interval
    for site, final_interval in members.final_intervals.items():
        if 0 < (active_count := final_interval - HORIZON - first_interval) < interval_count:
            # Its energy may include that of its last day, so its highest metered power bounds the mean.
            mean_w = min(energy_qwh[site] // active_count, accounts.credit.envelope_w[site].sum())
            weights_qwh[site] = max(mean_w * interval_count, energy_qwh[site])
    times_ms = {applied.height: applied.time_ms for applied in members.changes}
    for site, height in members.join_heights.items():
        weights_qwh[site] *= times_ms[height] < first_interval * INTERVAL_MS
    return weights_qwh


def _estimate_allocations(arrears_micros: Int64Array, energy_qwh: Int64Array) -> tuple[Allocation, ...]:
    """If every member is in arrears, the balancing account has charged them all."""
    if not arrears_micros.any():
        return ()
    weights_qwh = energy_qwh * (arrears_micros == 0)
    weights_qwh = weights_qwh if weights_qwh.any() else energy_qwh
    return (Allocation(arrears_micros, split_amount(sum_amounts(arrears_micros), weights_qwh)),)
