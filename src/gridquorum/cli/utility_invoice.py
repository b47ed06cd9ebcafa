"""`gridquorum utility-invoice`."""

from typing import TYPE_CHECKING, Annotated, Final

import typer

from gridquorum.cli.amounts import parse_amount_micros, parse_signed_amount_micros
from gridquorum.cli.cases import OwnerKeyPath
from gridquorum.cli.district import DistrictPath, Fingerprint, find_site, load_credentials, read_members
from gridquorum.cli.submission import submit_payload
from gridquorum.cli.times import get_time_ms, parse_time_ms
from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.protocol.members import Members

_CAUSE_BY_REASON: Final = {
    "WRONG_KEY": "a record of the utility's invoice needs a validator's owner key",
    "REPLAY": "an invoice has settled a part of this period already; only an adjustment can amend it",
    "RATE_LIMITED": "too many of this owner's records await those of other owners; let them sign first",
    "OUT_OF_BOUNDS": (
        "the days before --until are not final yet, so record the invoice again later; "
        "or --from is more than 128 days before the last final day"
    ),
}
_WH_DIGIT_COUNT: Final = 3


def run_utility_invoice(
    district_path: DistrictPath,
    key_path: OwnerKeyPath,
    start: Annotated[str, typer.Option("--from", help="The ISO 8601 time at which its period begins.")],
    end: Annotated[str, typer.Option("--until", help="The time at which it ends, and the next one begins.")],
    peak_charge: Annotated[
        str, typer.Option(metavar="AMOUNT", help="Without the charge on the holder's own base peak; or 0.")
    ],
    import_kwh: Annotated[
        str | None, typer.Option(metavar="KWH", help="What the connection has imported.")
    ] = None,
    import_cost: Annotated[
        str | None, typer.Option(metavar="AMOUNT", help="All charges per kWh on that energy.")
    ] = None,
    export_kwh: Annotated[str | None, typer.Option(metavar="KWH", help="What it has exported.")] = None,
    export_credit: Annotated[
        str | None, typer.Option(metavar="AMOUNT", help="What the utility has paid for that energy.")
    ] = None,
    site_id: Annotated[
        str | None,
        typer.Option("--site", help="Who has paid it, if the connection has changed hands in the period."),
    ] = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Sign the utility's invoice. It takes effect once over a third of the validators' owners have."""
    from gridquorum.protocol.payments import MAX_PAYMENT_MICROS, UtilityInvoice

    first_interval, end_interval = _parse_boundary("--from", start), _parse_boundary("--until", end)
    if end_interval <= first_interval:
        raise InputError(f"--until is {end!r}, which is not after --from {start!r}")
    credentials = load_credentials(district_path, fingerprint, key_path)
    members = read_members(district_path, credentials)
    site = _find_holder(members, site_id, range(first_interval, end_interval))
    digit_count = members.parameters.account_unit.digit_count
    invoice = UtilityInvoice(
        get_time_ms(),
        site,
        first_interval,
        end_interval,
        *_parse_flow("--import-kwh", import_kwh, "--import-cost", import_cost, digit_count),
        parse_amount_micros("--peak-charge", peak_charge, digit_count, MAX_PAYMENT_MICROS),
        *_parse_flow("--export-kwh", export_kwh, "--export-credit", export_credit, digit_count),
    )
    header, sequence = submit_payload(district_path, credentials, invoice, _CAUSE_BY_REASON)
    is_applied = (credentials.key.public_key, sequence) in header.outcome.applied_invoice_records
    status = "has taken effect, and the next bills have it" if is_applied else "awaits more equal records"
    typer.echo(f"The record is saved at height {header.context.height}; the invoice {status}")


def _find_holder(members: "Members", site_id: str | None, period: range) -> int:
    if not (grid_sites := [site for site in members.list_grid_sites() if members.get_holder_intervals(site)]):
        raise InputError("the district has no grid connection, and so no utility's invoice")
    holders = [
        site
        for site in grid_sites
        for intervals in (members.get_holder_intervals(site),)
        if intervals.start < period.stop and period.start < intervals.stop
    ]
    names = " and ".join(repr(members.sites[site].site_id) for site in holders) or "nobody"
    if site_id is None and len(holders) == 1:
        return holders[0]
    if site_id is None:
        raise InputError(f"{names} held the grid connection in this period; --site must name who has paid")
    if (site := find_site(members.sites, site_id)) not in holders:
        raise InputError(
            f"--site is {site_id!r}, which is no grid connection in this period; {names} held it"
        )
    return site


def _parse_boundary(option: str, text: str) -> int:
    """A date alone is refused, since the utility's month begins at its local midnight."""
    from gridquorum.protocol.units import INTERVAL_MS

    interval, rest_ms = divmod(parse_time_ms(option, text), INTERVAL_MS)
    if rest_ms or interval < 0:
        raise InputError(f"{option} is {text!r}; expected the start of a quarter hour after 1970")
    return interval


def _parse_flow(
    energy_option: str, energy: str | None, amount_option: str, amount: str | None, digit_count: int
) -> tuple[int, int]:
    """Return the energy in Wh, and its amount. Negative prices can make that negative."""
    from gridquorum.protocol.payments import MAX_PAYMENT_MICROS

    if energy is None and amount is None:
        return 0, 0
    if energy is None or amount is None:
        raise InputError(f"{energy_option} and {amount_option} need each other")
    energy_wh = parse_amount_micros(energy_option, energy, _WH_DIGIT_COUNT, MAX_PAYMENT_MICROS)
    amount_micros = parse_signed_amount_micros(amount_option, amount, digit_count, MAX_PAYMENT_MICROS)
    if amount_micros and not energy_wh:
        raise InputError(f"{amount_option} is {amount!r}, but {energy_option} is 0")
    return energy_wh, amount_micros
