"""What each site pays in the end, by the market's own billing and default rules."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.deliveries import create_usage, settle_usage
from gridquorum.market.metering.estimates import Feeders
from gridquorum.market.settlement.amounts import share_amount
from gridquorum.market.settlement.billing import bill_interval, get_position
from gridquorum.market.settlement.waterfall import allocate_default
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, QWH_PER_WH

UNLIMITED_MICROS = 1 << 60


def compute_payments(state, max_payments=None):
    """Return by site its first invoice in the currency, if every open position is delivered.

    A site in `max_payments` pays at most that amount, and loses its collateral. Escrow is the site's own
    money, and the district's accounts are shared out by energy, as later bills would.
    """
    topology, settlement = state.roster.topology, deliver_positions(state)
    funds, period = settlement.funds, settlement.clearing.open_period
    amounts_micros = period.amounts_micros - funds.held_micros
    amounts_micros -= share_amount(funds.balancing_micros, period.energy_qwh)
    for sites, unexplained_micros in zip(topology.feeder_sites, funds.unexplained_micros, strict=True):
        amounts_micros[sites] += share_amount(int(unexplained_micros), period.energy_qwh[sites])
    limits_micros = np.full(topology.site_count, UNLIMITED_MICROS)
    for site, amount in (max_payments or {}).items():
        limits_micros[site] = settlement.clearing.deposits_micros[site] + round(amount * MICROS_PER_CURRENCY)
    allocation = allocate_default(period.exposure, amounts_micros - limits_micros, period.energy_qwh, 0)
    amounts_micros += allocation.charges_micros - allocation.write_offs_micros
    return np.minimum(amounts_micros, limits_micros) / MICROS_PER_CURRENCY


def compute_delivered_w(topology, position):
    """Members follow their rows. The grid connection carries their sum, which is its row less the shift."""
    power_w = position.power_w.astype(np.int64)
    power_w[topology.grid_sites[-1:], ELECTRICITY] -= position.shift_w[ELECTRICITY]
    return power_w


def deliver_positions(state):
    """Bill every open position and claim as if it were delivered. Return the settlement."""
    topology, settlement, credit, metering = (
        state.roster.topology,
        state.settlement,
        state.credit,
        state.metering,
    )
    while settlement.positions or credit.claims:
        interval, position = settlement.unsettled_interval, get_position(topology, settlement)
        sites_wh = compute_delivered_w(topology, position) // QWH_PER_WH
        net_wh = np.vstack((sites_wh, *(sites_wh[sites].sum(0) for sites in topology.feeder_sites)))
        counts, feeders = np.ones(len(net_wh), np.int64), Feeders(np.full(len(sites_wh), -1), 0)
        _, absent = settle_usage(create_usage(len(net_wh), 0), 0, sites_wh, counts, feeders)
        deliveries = absent._replace(net_wh=net_wh, gross_wh=np.abs(net_wh))
        end_ms = (interval + 1) * INTERVAL_MS
        settlement, credit, metering, *_ = bill_interval(
            topology, settlement, credit, metering, position, deliveries, (), [b""] * len(sites_wh), end_ms
        )
        settlement = replace(settlement, unsettled_interval=interval + 1)
    return settlement
