"""Drift is accounted for exactly, and repaid by shifts of the next intervals' balance targets."""

import numpy as np

from tests.promises.checker import wire

SHIFTED_INTERVAL_COUNT = 8
# By site and interval: of an estimate, and of a corrected row's parts.
ROUNDING_QWH = 16


def check_shifts(ledger, verdict):
    for solve in ledger.solves.values():
        # A correction keeps the shifts in force, which `check_corrections` checks.
        if not solve.is_correction and wire.decode_vector(solve.shift)[:, SHIFTED_INTERVAL_COUNT:].any():
            verdict.fail("repaid", f"solve {solve.number} shifts an interval after its first eight")


def check_accounts(ledger, positions, verdict):
    """Excess draw is positive drift, which a negative shift repays once its interval is billed."""
    repaid_qwh = np.zeros(2, np.int64)
    for height, block in ledger.blocks.items():
        verdict.count("repaid")
        interval, bills_height, _ = block.header.bills or (None, None, None)
        if bills_height == height and interval in positions:
            repaid_qwh -= positions[interval].shift_w
        for expected_qwh, (drift_qwh, *parts_qwh) in zip(
            repaid_qwh, block.header.drift_accounts, strict=True
        ):
            if drift_qwh != sum(parts_qwh):
                verdict.fail("repaid", f"the drift at height {height} is not the sum of its parts")
            if parts_qwh[0] != expected_qwh:
                verdict.fail("repaid", f"height {height} has repaid {parts_qwh[0]}, expected {expected_qwh}")


def check_metered_drift(district, ledger, signed, documents, charges, verdict):
    """Between two bills, the drift changes by the members' deviations and corrections in the later one."""
    corrected_intervals = {solve.first_interval for solve in ledger.solves.values() if solve.is_correction}
    members = [index for index, site in enumerate(district.sites) if not site.is_grid_connection]
    old_qwh = old_tolerance_qwh = 0
    for document, document_charges in zip(documents, charges, strict=True):
        bills = [document.bills[site] for site in members]
        billed_qwh = sum(4 * np.array(bill.metered_wh) - bill.scheduled_w for bill in bills)
        billed_qwh *= not document.summary.is_unplanned
        billed_qwh += sum(4 * np.array(bill.correction_wh) for bill in bills)
        billed_qwh -= sum(document_charges[site].unplanned_correction_qwh for site in members)
        tolerance_qwh = sum(_bound_unbilled_qwh(district, signed, site, document) for site in members)
        drift_qwh = np.array([account[0] for account in ledger.get_header(document.height).drift_accounts])
        # An estimate has a corrected row's mean power, but drift counts against its power at each time.
        if document.interval not in corrected_intervals or not any(bill.is_estimated for bill in bills):
            verdict.count("metered drifts")
            if (abs(drift_qwh - old_qwh - billed_qwh) > tolerance_qwh + old_tolerance_qwh).any():
                text = f"interval {document.interval} adds a drift of {drift_qwh - old_qwh}"
                verdict.fail("repaid", f"{text}, but its meters show {billed_qwh}")
        old_qwh, old_tolerance_qwh = drift_qwh, tolerance_qwh


def _bound_unbilled_qwh(district, signed, site, document):
    """Return by market the most drift that can come from the readings which `document` does not bill yet."""
    key = district.sites[site].meter_key
    times_ms, spans = signed.list_reading_times_ms(key, document.height), signed.list_spans(key, document)
    billed_ms = spans[-1].end_ms if spans else min(times_ms, default=0)
    unbilled_ms = max(times_ms, default=0) - min(billed_ms, (document.interval + 1) * wire.INTERVAL_MS)
    return 2 * np.array(district.meter_ratings_w[key]) * unbilled_ms // wire.INTERVAL_MS + ROUNDING_QWH
