"""Funds and arrears. Release 0.2.0 recorded neither who bore a default, nor when rent or a gap arose."""

from itertools import accumulate
from typing import Final

import numpy as np

from gridquorum.market.migration import layout_2
from gridquorum.market.migration.common.state import list_member_sites
from gridquorum.market.migration.copying import Array, Fields, copy_record
from gridquorum.market.migration.layout_3 import Allocation, Calls, Clearing, Funds
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import HORIZON, INTERVAL_MS

# The value of rules 3.
_MAX_EARLIER_MICROS: Final = 1 << 60


def migrate_account_fields(old: layout_2.State, members: Members) -> Fields:
    clearing, funds, calls = old.accounts.clearing, old.accounts.funds, old.accounts.clearing.calls
    # The energy of the periods that are not cleared stands in for the unknown weights.
    energy_qwh = np.sum([item.energy_qwh for item in (*clearing.closed_periods, clearing.open_period)], 0)
    energy_qwh[list_member_sites(members)] += 1
    zeros = np.zeros_like(calls.called_micros)
    # The earlier receipts are unknown, so any reversal may concern one of them.
    earlier_micros = np.full_like(zeros, _MAX_EARLIER_MICROS)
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
                clearing.arrears_micros, _estimate_cleared_energy(old.accounts, members, energy_qwh)
            ),
        ),
    }


def _estimate_cleared_energy(accounts: layout_2.Accounts, members: Members, energy_qwh: Array) -> Array:
    """Return the sites' weights in a cleared period, from their `energy_qwh` in the later ones.

    A site that has joined since had none. One that has left since had its mean power throughout.
    """
    clearing, weights_qwh = accounts.clearing, energy_qwh.copy()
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


def _estimate_allocations(arrears_micros: Array, energy_qwh: Array) -> tuple[Allocation, ...]:
    """If every member is in arrears, the balancing account has charged them all."""
    if not arrears_micros.any():
        return ()
    weights_qwh = energy_qwh * (arrears_micros == 0)
    weights_qwh = weights_qwh if weights_qwh.any() else energy_qwh
    return (Allocation(arrears_micros, _split_amount(sum(arrears_micros.tolist()), weights_qwh)),)


def _split_amount(amount_micros: int, weights: Array) -> Array:
    """Return parts that sum to exactly `amount_micros`, or zeros if the weights sum to 0."""
    *_, total = sums = list(accumulate(weights.tolist(), initial=0))
    return np.diff(np.array([amount_micros * item // (total or 1) for item in sums], np.int64))
