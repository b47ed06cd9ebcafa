"""`gridquorum restrict`: a feeder's owner lowers its limits for a time."""

from typing import Annotated, Final, Literal

import typer

from gridquorum.cli.cases import OwnerKeyPath
from gridquorum.cli.district import DistrictPath, Fingerprint, find_feeder, load_credentials, read_members
from gridquorum.cli.proposals import LimitsOption, convert_limits
from gridquorum.cli.submission import submit_payload
from gridquorum.cli.times import get_time_ms, parse_interval, parse_time_ms
from gridquorum.protocol.errors import InputError

_CAUSE_BY_REASON: Final = {
    "WRONG_KEY": "--key is not the owner key of this feeder",
    "REPLAY": "the feeder has a later restriction; check whether another process signs with this key",
    "OUT_OF_BOUNDS": "the limits are below the feeder's firm limits, or --until is too far ahead",
}


def run_restrict(
    district_path: DistrictPath,
    key_path: OwnerKeyPath,
    name: Annotated[str, typer.Option("--feeder")],
    end: Annotated[str, typer.Option("--until", help="A time with its offset, or a date in UTC.")],
    start: Annotated[str | None, typer.Option("--from", help="A time with its offset; default: now.")] = None,
    limits_kw: LimitsOption = None,
    is_lifted: Annotated[bool, typer.Option("--lift", help="Return to the approved limits.")] = False,
    market_name: Annotated[Literal["electricity", "heat"], typer.Option("--market")] = "electricity",
    fingerprint: Fingerprint = None,
) -> None:
    """Set a feeder's limits for each interval that overlaps a period, and so open a solve."""
    from gridquorum.config.times import format_time
    from gridquorum.protocol.genesis import Bounds
    from gridquorum.protocol.payloads import MAX_RESTRICTION_LEAD_COUNT, FeederRestriction
    from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKETS, MAX_POWER_W

    if is_lifted == (limits_kw is not None):
        raise InputError("pass either --limits-kw or --lift")
    bounds = convert_limits("--limits-kw", limits_kw) or Bounds(MAX_POWER_W, MAX_POWER_W)
    time_ms, market = get_time_ms(), MARKETS.index(market_name)
    first_interval = max(time_ms, parse_time_ms("--from", start) if start else 0) // INTERVAL_MS
    end_interval = parse_interval("--until", end, 0)
    if not first_interval < end_interval <= time_ms // INTERVAL_MS + MAX_RESTRICTION_LEAD_COUNT:
        day_count = MAX_RESTRICTION_LEAD_COUNT // HORIZON
        raise InputError(f"--until {end!r}: must be after now and --from, and within {day_count} days")
    credentials = load_credentials(district_path, fingerprint, key_path)
    members = read_members(district_path, credentials)
    feeder = find_feeder(members, name)
    revisions = members.feeder_limits.get(feeder)
    if not revisions or (firm_bounds := revisions[-1].firm_bounds[market]) is None:
        raise InputError(
            f"feeder {name!r} has no firm {market_name} limits, so its owner cannot restrict it; "
            "`member propose feeder-limits` sets them"
        )
    if not bounds.covers(firm_bounds):
        raise InputError(
            f"--limits-kw is below the firm limits of feeder {name!r}, "
            f"{firm_bounds.max_draw_w / 1000:g} and {firm_bounds.max_supply_w / 1000:g} kW"
        )
    # The clock orders one owner's entries, so that the latest counts.
    repeat_count = end_interval - first_interval - 1
    payload = FeederRestriction(feeder, get_time_ms(), market, first_interval, (bounds,), repeat_count)
    header = submit_payload(district_path, credentials, payload, _CAUSE_BY_REASON).header
    period = " to ".join(format_time(item * INTERVAL_MS) for item in (first_interval, end_interval))
    typer.echo(f"The limits from {period} are saved at height {header.context.height}")
