"""An interval's provisional energy and bills, from the readings that have arrived two minutes after it.

They feed credit, calls and the prompt gap tests, and are never corrected: the day's final run replaces them.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.installations import UNKNOWN_REGISTER_WH, Anchors, Installations
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.market.metering.window import Window
from gridquorum.market.reconciliation.blackouts import count_interruptions, find_blackouts
from gridquorum.market.reconciliation.gap_monitors import Observation
from gridquorum.market.reconciliation.meter_inputs import MeterInputs, measure_meters
from gridquorum.market.reconciliation.residuals import create_sums
from gridquorum.market.settlement.charges import OWN_KINDS, IntervalCharges, charge_interval
from gridquorum.market.settlement.exposure import compute_weights_qwh, find_estimated_sites
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, Int64Array


class ProvisionalRun(NamedTuple):
    # For `check_interval`. Its energy is the interval's.
    observation: Observation
    charges: IntervalCharges
    # By site.
    is_blackout: Mask
    # By site and market: whether it has a connection, and readings are missing.
    is_estimated: Mask
    # By site: its draw plus supply if it shares the pools.
    weights_qwh: Int64Array

    @property
    def postings(self) -> list[Posting]:
        """The sites' own lines, without the trades."""
        return [posting for posting in self.charges.postings if posting.kind in OWN_KINDS]


def run_provisionally(days: OpenDays, network: MeterNetwork, terms: IntervalTerms) -> ProvisionalRun:
    """`terms` are those of `days.next_interval`."""
    interval = days.next_interval
    window, plans = get_window(interval), (days.terms.get(interval - 1, terms).plan, terms.plan)
    inputs = MeterInputs(network, days.installations, window, plans)
    anchors = reset_anchors(days.installations, days.history.meters.anchors, window)
    sums, counts, parts = create_sums(network.node_count, len(plans)), [], []
    rows_wh, rounding_wh = (
        inputs.load_rows_wh(np.arange(network.meter_count)),
        np.zeros((network.meter_count, MARKET_COUNT), np.int64),
    )
    for meters in network.meter_levels:
        measured = measure_meters(inputs, days.pages, anchors, sums, meters, rows_wh[meters])
        sums, rounding_wh[meters] = measured.sums, measured.rounding_wh
        parts.append(measured.series.get_interval(1))
        if meters[0] < network.site_count:
            counts.append(count_interruptions(network, meters, measured.series, rows_wh[meters]))
    order = np.argsort(np.concatenate(network.meter_levels))
    energy = Series._make(np.concatenate(items)[order] for items in zip(*parts, strict=True))
    energy = energy._replace(net_wh=network.add_shared_flow(energy.net_wh))
    is_blackout = np.asarray(find_blackouts(network, np.sum(counts, 0)).any(1))
    is_serviced = days.installations.starts_ms // INTERVAL_MS == interval
    observation = Observation(
        # No later reading corrects these values.
        energy._replace(is_lost=energy.is_lost | energy.is_unmeasured),
        rows_wh[..., 1],
        rounding_wh,
        0 * rounding_wh,
        None,
        terms.plan.parameters,
        terms.plan.height,
        terms.plan.ruled_nodes,
        days.installations.get_meters(network.site_count)[is_serviced].tolist(),
    )
    sites = Series._make(item[: network.site_count] for item in energy)
    return ProvisionalRun(
        observation,
        charge_interval(network, terms, sites.net_wh, is_blackout),
        is_blackout[network.site_nodes[:, ELECTRICITY]],
        find_estimated_sites(network, sites),
        compute_weights_qwh(network, sites),
    )


def get_window(interval: int) -> Window:
    """The previous interval has the reading before a boundary that has none."""
    return Window(interval - 1, 2, 0)


def reset_anchors(installations: Installations, anchors: Anchors, window: Window) -> Anchors:
    """Only an installation that starts within `window` keeps its anchor, which is then its opening record."""
    is_new = (installations.starts_ms >= window.start_ms)[:, None, None]
    return replace(
        anchors,
        times_ms=installations.starts_ms[:, None].repeat(MARKET_COUNT, 1),
        registers_wh=np.where(is_new, anchors.registers_wh, UNKNOWN_REGISTER_WH),
        billed_wh=0 * anchors.billed_wh,
        is_estimated=np.zeros_like(anchors.is_estimated),
    )
