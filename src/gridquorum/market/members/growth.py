"""Extends everything in the state that is by site with a site that has joined."""

from typing import Any, Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gridquorum.market.arithmetic import pack_array, pack_zeros, unpack_array
from gridquorum.market.credit.conduct import Conduct
from gridquorum.market.credit.history import IntervalRecord, MeterHistory
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.metering import Meter
from gridquorum.market.metering.reconciliation import Monitor
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.standing import Standing
from gridquorum.market.state import State
from gridquorum.protocol.genesis import SiteCard
from gridquorum.protocol.units import MARKET_COUNT

_ZERO_ROW: Final = pack_zeros(MARKET_COUNT)


def add_site(state: State, card: SiteCard, time_ms: int) -> State:
    """`state.roster` has the site already, as its last."""
    schedule, warm_start = state.schedule, state.warm_start
    if schedule is not None:
        plan = schedule.plan
        plan = replace(plan, power_w=_append_row(plan.power_w), rounds=_append_row(plan.rounds))
        schedule = replace(schedule, plan=plan)
    if warm_start is not None:
        weights = _append_row(warm_start.weights)
        warm_start = replace(warm_start, reference_w=_append_row(warm_start.reference_w), weights=weights)
    return replace(
        state,
        standings=(*state.standings, Standing(card.bounds)),
        is_site_expected=_append_row(state.is_site_expected),
        # Readings from before `time_ms` are not the district's.
        accounts=_extend_accounts(
            state.roster.topology, state.accounts, Meter(card.meter, last_time_ms=time_ms)
        ),
        conduct=_extend_conduct(state.conduct),
        schedule=schedule,
        warm_start=warm_start,
    )


def _append_row(array: NDArray[Any]) -> NDArray[Any]:
    return np.concatenate((array, np.zeros((1, *array.shape[1:]), array.dtype)))


def _extend_accounts(topology: Topology, accounts: Accounts, meter: Meter) -> Accounts:
    site, drift, funds = topology.site_count - 1, accounts.drift, accounts.funds
    meters, feeder = (*accounts.meters[:site], meter, *accounts.meters[site:]), topology.site_feeders[site]
    return replace(
        accounts,
        meters=meters,
        meter_by_key={installed.card.key: index for index, installed in enumerate(meters)},
        positions={
            interval: replace(
                position,
                packed_power_w=position.packed_power_w + _ZERO_ROW,
                packed_traded_micros=position.packed_traded_micros + _ZERO_ROW,
            )
            for interval, position in accounts.positions.items()
        },
        drift=replace(
            drift,
            packed_counted_qwh=drift.packed_counted_qwh + _ZERO_ROW,
            packed_earlier_qwh=tuple(packed + _ZERO_ROW for packed in drift.packed_earlier_qwh),
            packed_used_qwh=drift.packed_used_qwh + _ZERO_ROW,
        ),
        monitors=tuple(
            tuple(_extend_monitor(monitor, len(topology.feeder_sites[index])) for monitor in pair)
            if index == feeder
            else pair
            for index, pair in enumerate(accounts.monitors)
        ),
        funds=replace(
            funds, held_micros=(*funds.held_micros, 0), deposits_micros=(*funds.deposits_micros, 0)
        ),
        history=_extend_history(accounts.history),
    )


def _extend_monitor(monitor: Monitor, column_count: int) -> Monitor:
    """The site's column precedes the last. Without a shortfall, its misfit is the whole residual."""
    pending = np.insert(unpack_array(monitor.packed_pending, column_count), -1, 0, axis=1)
    inside, outside = monitor.packed_inside_misfits, monitor.packed_outside_misfits
    return replace(
        monitor,
        packed_pending=pack_array(pending),
        regression=None,
        packed_baseline=b"",
        step=None,
        packed_inside_misfits=inside + pack_array(unpack_array(inside)[-1:]),
        packed_outside_misfits=outside + pack_array(unpack_array(outside)[-1:]),
    )


def _extend_history(history: MeterHistory) -> MeterHistory:
    return MeterHistory(
        history.packed_lowest_w + _ZERO_ROW,
        history.packed_highest_w + _ZERO_ROW,
        history.packed_measured_counts + pack_zeros(1),
        tuple(
            IntervalRecord(
                record.interval,
                record.packed_promised_w + _ZERO_ROW,
                record.packed_delivered_w + _ZERO_ROW,
                _append_row(record.is_measured).tobytes(),
            )
            for record in history.recent
        ),
    )


def _extend_conduct(conduct: Conduct) -> Conduct:
    return replace(
        conduct,
        miss_bits=_append_row(conduct.miss_bits),
        cap_end_intervals=_append_row(conduct.cap_end_intervals),
        suspect_end_intervals=_append_row(conduct.suspect_end_intervals),
        uncovered_end_intervals=_append_row(conduct.uncovered_end_intervals),
        signed_solves=_append_row(conduct.signed_solves),
        commitment_end_intervals=_append_row(conduct.commitment_end_intervals),
        signers={interval: _append_row(sites) for interval, sites in conduct.signers.items()},
    )
