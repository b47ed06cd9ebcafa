"""`gridquorum account` and `gridquorum payment`."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated, Final

import typer

from gridquorum.cli.amounts import parse_amount_micros
from gridquorum.cli.cases import OwnerKeyPath
from gridquorum.cli.district import (
    DistrictPath,
    Fingerprint,
    KeyPath,
    SiteId,
    create_reader,
    find_site,
    load_credentials,
    read_members,
    run_reads,
)
from gridquorum.cli.statement import identify_site
from gridquorum.cli.submission import submit_payload
from gridquorum.cli.times import get_time_ms, parse_time_ms
from gridquorum.protocol.errors import InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.protocol.bills import Account, Bill
    from gridquorum.protocol.members import Members
    from gridquorum.protocol.money import AccountUnit
    from gridquorum.protocol.payments import Payment

_NUMBER_USED: Final = (
    "the batch with this --number has taken effect already, by records whose amounts may differ; "
    "check `gridquorum account` before you transfer a payout"
)
_CAUSE_BY_REASON: Final = {
    "WRONG_KEY": "a record of payments needs a validator's owner key",
    "REPLAY": _NUMBER_USED,
    "WRONG_BATCH": "the batch before this --number has not taken effect",
    "NOT_PAYABLE": (
        "a --payout exceeds what has been collected for its site, or a --reverse its deposit; see "
        "`gridquorum account`. To cancel a wrong receipt, use --reverse"
    ),
    "OUT_OF_BOUNDS": "--complete-until is later than the ledger's time, or a deposit would exceed its limit",
}

Transfers = list[str] | None


def run_account(
    district_path: DistrictPath,
    key_path: KeyPath = None,
    site_id: SiteId = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Show what a site owes, its invoices and its collateral, from its latest verified bill."""
    from gridquorum.config.times import format_time
    from gridquorum.protocol.units import INTERVAL_MS

    credentials = load_credentials(district_path, fingerprint, key_path, site_id)
    members = read_members(district_path, credentials)
    name = members.sites[identify_site(members, credentials, site_id)].site_id
    reader = create_reader(district_path, credentials)
    reader.members = members
    latest = run_reads(reader, reader.read_own_bill()).value
    if latest is None or latest[1].account is None:
        raise ServiceError(f"site {name!r} has no bill with an account yet; each interval's end brings one")
    summary, bill = latest
    typer.echo(
        f"Site {name!r} until {format_time((bill.interval + 1) * INTERVAL_MS)}, "
        f"after payment batch {summary.payment_batch_number}"
    )
    for label, amount_micros in _list_balances(bill, latest[1].account, members.parameters.account_unit):
        amount = members.parameters.account_unit.format_micros(amount_micros)
        typer.echo(f"{amount:>18} {members.parameters.currency:3} {label}")


def run_payment(
    district_path: DistrictPath,
    key_path: OwnerKeyPath,
    number: Annotated[int, typer.Option(min=1, help="Counts the district's batches of payments from 1.")],
    receipts: Annotated[
        Transfers,
        typer.Option("--received", metavar="SITE=AMOUNT", help="For invoices or as collateral. Repeatable."),
    ] = None,
    payouts: Annotated[
        Transfers,
        typer.Option("--payout", metavar="SITE=AMOUNT", help="Transfer it once it takes effect. Repeatable."),
    ] = None,
    reversals: Annotated[
        Transfers,
        typer.Option(
            "--reverse", metavar="SITE=AMOUNT", help="A receipt that was recorded in error. Repeatable."
        ),
    ] = None,
    complete_until: Annotated[
        str | None,
        typer.Option(help="An ISO 8601 time before which all receipts are recorded. Allows defaults."),
    ] = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Sign a batch of bank transfers. It takes effect once over a third of the validators' owners have."""
    from gridquorum.protocol.payments import MAX_PAYMENT_COUNT, PaymentBatch

    credentials = load_credentials(district_path, fingerprint, key_path)
    members = read_members(district_path, credentials)
    payments = [parse_payment(members, "--received", text, 1) for text in receipts or ()]
    payments += [parse_payment(members, "--payout", text, -1) for text in payouts or ()]
    payments += [parse_payment(members, "--reverse", text, -1, is_reversal=True) for text in reversals or ()]
    if not payments and complete_until is None:
        raise InputError("a batch needs --received, --payout, --reverse or --complete-until")
    if len(payments) > MAX_PAYMENT_COUNT:
        raise InputError(f"the batch has {len(payments)} payments; the limit is {MAX_PAYMENT_COUNT}")
    until_ms = 0 if complete_until is None else parse_time_ms("--complete-until", complete_until)
    # Sorted, so that signers may list them in any order. The clock orders one signer's records.
    payments.sort(key=lambda payment: (payment.site, payment.amount_micros, payment.is_reversal))
    batch = PaymentBatch(get_time_ms(), number, tuple(payments), until_ms)
    header, sequence = submit_payload(district_path, credentials, batch, _CAUSE_BY_REASON)
    height, outcome = header.context.height, header.outcome
    if (credentials.key.public_key, number, sequence) in outcome.applied_payment_records:
        status = "has taken effect"
    elif outcome.payment_batch_number < number:
        status = "awaits more equal records"
    else:
        raise ServiceError(f"this record is not confirmed at height {height}: {_NUMBER_USED}")
    typer.echo(f"The record is saved at height {height}; batch {number} {status}")


def parse_payment(
    members: "Members", option: str, text: str, sign: int, is_reversal: bool = False
) -> "Payment":
    from gridquorum.protocol.payments import MAX_PAYMENT_MICROS, Payment

    site_id, separator, amount = text.rpartition("=")
    if not separator:
        raise InputError(f"{option} is {text!r}; expected SITE=AMOUNT, such as hospital=1250.40")
    site, digit_count = find_site(members.sites, site_id.strip()), members.parameters.account_unit.digit_count
    return Payment(
        site,
        sign * parse_amount_micros(f"{option} {site_id}", amount, digit_count, MAX_PAYMENT_MICROS),
        is_reversal,
    )


def _list_balances(bill: "Bill", account: "Account", unit: "AccountUnit") -> Iterator[tuple[str, int]]:
    from gridquorum.config.times import format_time
    from gridquorum.protocol.units import INTERVAL_MS

    yield "to pay for invoices and collateral, rounded up", unit.round_up_payment(bill.due_micros)
    yield "can be paid out", account.payable_micros
    for invoice in account.invoices:
        start, end = (
            format_time(item * INTERVAL_MS) for item in (invoice.first_interval, invoice.end_interval)
        )
        yield f"invoice for {start} to {end}, due {format_time(invoice.due_ms)}", invoice.amount_micros
        if invoice.carried_micros:
            yield "of that, the period's final rows", invoice.amount_micros - invoice.carried_micros
            yield "of that, carried over or already settled in a default", invoice.carried_micros
    yield "billed since the last invoice", account.uninvoiced_micros
    if account.provisional_micros:
        yield "of that, provisional until the days' final runs", account.provisional_micros
    yield "deposited", bill.deposit_micros
    yield "required as collateral", account.required_collateral_micros
    if account.called_micros:
        called_micros = unit.round_up_payment(account.called_micros)
        yield f"called as collateral, due {format_time(account.call_due_ms)}", called_micros
    if account.arrears_micros:
        yield "in default", account.arrears_micros
    if bill.held_micros:
        yield "held for an open case", bill.held_micros
    if account.blocked_micros:
        yield (
            "blocked from payouts by an open case, a leaver's last period or a pending invoice, at most",
            account.blocked_micros,
        )
