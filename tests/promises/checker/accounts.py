"""Balances follow from the bills and payments, and a final day replaces its provisional bills once."""

from tests.promises.checker.lines import DEFAULT, sum_lines


def check_accounts(documents, days, verdict):
    """A bill shows the final days of earlier blocks."""
    # By site: the provisional amounts that no final day has replaced.
    open_micros, previous, paid_in_micros = {}, None, None
    for document in documents:
        new_days = [
            day for day in days if (previous.height if previous else 0) <= day.height < document.height
        ]
        if previous is None:
            paid_in_micros = sum(bill.deposit - bill.account.payment for bill in document.bills)
        for site, bill in enumerate(document.bills):
            account = bill.account
            paid_in_micros += account.payment
            replaced_micros = sum(
                _sum_invoiced(item.bills[site]) for day in new_days for item in day.documents
            )
            resettlement_micros = sum(_sum_invoiced(day.bills[site]) for day in new_days) - replaced_micros
            open_micros[site] = open_micros.get(site, 0) + _sum_invoiced(bill) - replaced_micros
            verdict.count("resettlements", bool(resettlement_micros))
            old_debt_micros = (
                _compute_debt(previous.bills[site]) if previous else -bill.deposit + account.payment
            )
            change_micros = sum_lines(bill) + resettlement_micros - account.payment
            errors = {
                "a balance that does not follow from its lines": _compute_debt(bill) - old_debt_micros
                != change_micros,
                f"another resettlement than {resettlement_micros}": account.resettlement
                != resettlement_micros,
                f"another provisional sum than {open_micros[site]}": account.provisional != open_micros[site],
                "more payable than deposited and not blocked": not (
                    0 <= account.payable <= max(bill.deposit - account.blocked, 0)
                ),
                "money in escrow": bill.held,
                "a payment or default without any record": not document.summary.batch_number
                and (account.payment or sum_lines(bill, DEFAULT)),
            }
            for error in filter(errors.get, errors):
                verdict.fail("billed", f"{bill.name} has {error}")
        if sum(bill.deposit for bill in document.bills) > paid_in_micros:
            verdict.fail("billed", f"the deposits after {document.name} exceed what was paid in")
        previous = document


def _sum_invoiced(bill):
    """A default changes the deposit at once, and not through an invoice."""
    return sum_lines(bill) - sum_lines(bill, DEFAULT)


def _compute_debt(bill):
    return bill.account.uninvoiced + sum(invoice[3] for invoice in bill.account.invoices) - bill.deposit
