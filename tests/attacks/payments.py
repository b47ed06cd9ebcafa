"""What each site pays in the end, by the market's own billing and default rules."""

from functools import reduce

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.installations import NEVER_MS, NewMeter
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.amounts import share_amount
from gridquorum.market.settlement.billing import bill_interval, get_position
from gridquorum.market.settlement.waterfall import allocate_default, merge_exposures
from gridquorum.market.transition.interval_end import measure_next_interval
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MAX_POWER_W, QWH_PER_WH
from tests.market.final_days import finalize_days

UNLIMITED_MICROS = 1 << 60


def compute_payments(state, max_payments=None):
    """Return by site its first invoice in the currency, if every open position is delivered.

    A site in `max_payments` pays at most that amount, and loses its collateral. A gap that is in doubt is
    shared by energy, as after a dismissal.
    """
    topology, state = state.roster.topology, deliver_positions(state)
    clearing, final = state.settlement.clearing, finalize_days(state)
    periods = clearing.open_period, *clearing.provisional_days
    exposure = reduce(merge_exposures, final.exposures, clearing.open_period.exposure)
    energy_qwh = sum(period.energy_qwh for period in periods)
    amounts_micros = periods[0].amounts_micros + list(map(final.sum_lines, range(topology.site_count)))
    for node, gap_micros in enumerate(final.history.suspense.balances_micros.sum(1).tolist()):
        amounts_micros += share_amount(gap_micros, energy_qwh * topology.tree.find_subtree_sites(node).any(1))
    limits_micros = np.full(topology.site_count, UNLIMITED_MICROS)
    for site, amount in (max_payments or {}).items():
        limits_micros[site] = clearing.deposits_micros[site] + round(amount * MICROS_PER_CURRENCY)
    allocation = allocate_default(exposure, amounts_micros - limits_micros, energy_qwh, 0)
    amounts_micros += allocation.charges_micros - allocation.write_offs_micros
    return np.minimum(amounts_micros, limits_micros) / MICROS_PER_CURRENCY


def compute_delivered_w(topology, position):
    """Members follow their rows. The grid connection carries their sum, which is its row less the shift."""
    power_w = position.power_w.astype(np.int64)
    power_w[topology.grid_sites[-1:], ELECTRICITY] -= position.shift_w[ELECTRICITY]
    return power_w


def deliver_positions(state):
    """Return the state after the provisional runs of all open positions and claims, if they are delivered."""
    topology, days = state.roster.topology, state.settlement.days
    start_ms, site_count = days.next_interval * INTERVAL_MS, topology.site_count
    # New meters, so that the readings of the interval in progress do not count.
    meters = np.unique(days.installations.get_meters(site_count)[days.installations.ends_ms == NEVER_MS])
    for installation in np.flatnonzero(days.installations.ends_ms == NEVER_MS).tolist():
        days = open_days.remove_meter(days, installation, start_ms, None)
    installations = len(days.installations.starts_ms) + np.arange(len(meters))
    for meter in meters.tolist():
        location = (meter, None) if meter < site_count else (None, meter - site_count)
        new_meter = NewMeter(*location, start_ms, (MAX_POWER_W,) * 2, opening_registers_wh=(0,) * 4)
        days = open_days.install_meter(days, new_meter)
    readings = np.zeros((len(meters), 9), np.int64)
    settlement, credit = replace(state.settlement, days=days), state.credit
    while settlement.positions or credit.claims:
        sites_wh = compute_delivered_w(topology, get_position(topology, settlement)) // QWH_PER_WH
        net_wh = np.vstack((sites_wh, topology.tree.sum_subtrees(sites_wh)[1:]))[meters]
        readings[:, 0] = end_ms = (settlement.unsettled_interval + 1) * INTERVAL_MS
        readings[:, 1:5] += np.dstack((net_wh, -net_wh)).clip(0).reshape(-1, 4)
        settlement = replace(
            settlement, days=open_days.add_readings(settlement.days, installations, readings)
        )
        inputs = measure_next_interval(replace(state, settlement=settlement, credit=credit), 0)
        is_undecided = np.zeros(topology.tree.node_count, np.bool_)
        settlement, credit, _ = bill_interval(inputs, settlement, credit, is_undecided, end_ms)
    return replace(state, settlement=settlement, credit=credit)
