"""Defers a gap that a high register value may explain, since a later interval then shows the opposite gap.

The gap's energy is withheld from the checks. It is added back if it offsets the balance's next finding,
or once no glitch can last. A lasting theft is therefore found one interval later.
"""

from typing import Final

from msgspec.structs import replace

from gridquorum.market.members.topology import Topology
from gridquorum.market.metering import gap_checks
from gridquorum.market.metering.deliveries import Deliveries
from gridquorum.market.metering.gap_checks import Finding, GapChecks
from gridquorum.market.metering.register_checks import MAX_GLITCH_MS, get_recent_spike_wh
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.outcome import Flag
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

DEFERRAL_INTERVAL_COUNT: Final = MAX_GLITCH_MS // INTERVAL_MS + 1


class DeferredGap(Record, frozen=True):
    # A site, or -1 - feeder for a check meter, whose index changes with each join.
    meter: int
    market: int
    # By how much the meter's net energy may have been too high.
    excess_wh: int
    end_interval: int


DeferredGaps = tuple[DeferredGap, ...]
CheckResult = tuple[GapChecks, list[Finding], set[int | None]]


def check_lasting_gaps(
    topology: Topology,
    checks: GapChecks,
    old: DeferredGaps,
    deliveries: Deliveries,
    scheduled_w: Int64Array,
    meter_table: Int64Array,
    height: int,
) -> tuple[DeferredGaps, CheckResult]:
    """Return the gaps that are deferred after this interval, and the result of `check_gaps` without them."""

    def check_without(deferred: DeferredGaps) -> CheckResult:
        net_wh = deliveries.net_wh.copy()
        for sign, gaps in ((1, old), (-1, deferred)):
            for gap in gaps:
                net_wh[_get_meter_index(topology, gap), gap.market] += sign * gap.excess_wh
        adjusted = deliveries._replace(net_wh=net_wh)
        return gap_checks.check_gaps(topology, checks, adjusted, scheduled_w, meter_table, height)

    deferred = tuple(gap for gap in old if gap.end_interval > deliveries.interval)
    result = unrevised = check_without(deferred)
    for finding in result[1]:
        if finding.flag.feeder not in _list_feeders(result):
            continue
        excesses_wh = _compute_excesses_wh(topology, finding.flag)
        if released := [gap for gap in old if _get_meter_index(topology, gap) in excesses_wh]:
            deferred = tuple(gap for gap in deferred if gap not in released)
            # A gap that recurs needs no addition, which would not match its thief's readings.
            if finding.flag.feeder not in _list_feeders(revised := check_without(deferred)):
                result = revised
            else:
                old = tuple(gap for gap in old if gap not in released)
        elif new_gap := _explain_gap(topology, finding.flag, excesses_wh, meter_table, deliveries.interval):
            revised = check_without((*deferred, new_gap))
            # A check meter is in two balances, and the other one may show that it is true.
            if (
                _list_feeders(revised) <= _list_feeders(result) - {finding.flag.feeder}
                and revised[2] <= result[2]
            ):
                deferred, result = (*deferred, new_gap), revised
    # The value of a deferred gap waits, so that no neighbour pays for it.
    for meter in (_get_meter_index(topology, gap) for gap in deferred if gap.excess_wh):
        feeder = int(topology.meter_feeders[meter])
        result[2].update([feeder] * (feeder >= 0), [None] * (feeder < 0 or meter >= topology.site_count))
    # The baselines and the suspects' evidence follow the readings as they are.
    feeders, district = (
        replace(monitor, excess_wh=other.excess_wh, alarm_wh=other.alarm_wh)
        for monitor, other in (
            (unrevised[0].feeders, result[0].feeders),
            (unrevised[0].district, result[0].district),
        )
    )
    return deferred, (replace(unrevised[0], feeders=feeders, district=district), *result[1:])


def _list_feeders(result: CheckResult) -> set[int | None]:
    return {finding.flag.feeder for finding in result[1]}


def _get_meter_index(topology: Topology, gap: DeferredGap) -> int:
    return gap.meter if gap.meter >= 0 else topology.site_count - 1 - gap.meter


def _compute_excesses_wh(topology: Topology, flag: Flag) -> dict[int, int]:
    """Return by meter of the balance the error in its net energy that would cause the gap of `flag`."""
    numbers = dict(flag.numbers)
    # The rest of the residual is the meters' usual error.
    gap_wh = numbers["residual_wh"] * numbers["step_ppm"] // (numbers["residual_ppm"] or 1)
    if flag.feeder is None:
        return dict.fromkeys(topology.grid_sites + topology.district_meters, -gap_wh)
    return dict.fromkeys(topology.feeder_sites[flag.feeder], -gap_wh) | {
        topology.site_count + flag.feeder: gap_wh
    }


def _explain_gap(
    topology: Topology, flag: Flag, excesses_wh: dict[int, int], meter_table: Int64Array, interval: int
) -> DeferredGap | None:
    """Return the gap of `flag` if a register has had a spike of about its size since `interval` began."""
    market, time_ms = dict(flag.numbers)["market"], interval * INTERVAL_MS + MAX_GLITCH_MS + 1
    for meter, excess_wh in excesses_wh.items():
        spike_wh = get_recent_spike_wh(meter_table[meter], 2 * market + (excess_wh < 0), time_ms)
        if 3 * abs(excess_wh) // 4 < spike_wh <= 2 * abs(excess_wh):
            number = meter if meter < topology.site_count else topology.site_count - 1 - meter
            return DeferredGap(number, market, excess_wh, interval + DEFERRAL_INTERVAL_COUNT)
    return None
