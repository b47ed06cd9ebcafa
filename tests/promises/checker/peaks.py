"""A grid connection is paid its declared charge on each rise of a month's peak import, once."""

from collections import Counter
from itertools import product

from tests.promises.checker.lines import PEAK_CHARGE, RENT, get_amount, sum_lines


def check_peak_charges(district, signed, documents, charges, has_false_meter, verdict):
    """A false meter can refute a true import, and a late one cannot confirm it. Both excuse only less."""
    are_confirmed = [
        not (has_false_meter or any(bill.is_estimated for bill in document.bills))
        and all(signed.is_measured(key, document) for key in district.check_meter_keys)
        for document in documents
    ]
    for site in range(len(district.sites)):
        # By month: the highest of the imports and base peaks, plus the declared mask.
        peaks_w = {}
        # By month: the charge beyond the approved rate, and the rent.
        due_micros, rents_micros = Counter(), Counter()
        approved_sum_micros = expected_micros = paid_micros = 0
        for document, document_charges, is_confirmed in zip(documents, charges, are_confirmed, strict=True):
            for charge, import_w in document_charges[site].imports:
                old_w = max(peaks_w.get(charge.month, 0), charge.masked_base_w)
                masked_w = import_w - charge.base_w + charge.masked_base_w
                peaks_w[charge.month] = max(peaks_w.get(charge.month, 0), masked_w)
                rise_w = max(masked_w - old_w, 0)
                approved_micros = rise_w * min(charge.micros_per_kw, district.peak_micros_per_kw) // 1000
                approved_sum_micros += approved_micros
                due_micros[charge.month] += rise_w * charge.micros_per_kw // 1000 - approved_micros
            item, old_expected_micros = document_charges[site], expected_micros
            current_micros = get_amount(document.bills[site], RENT, 0) - item.corrected_rent_micros
            for charge, rent_micros in (*item.corrected_rents, (item.peak_charge, current_micros)):
                if charge or rents_micros:
                    rents_micros[charge.month if charge else max(rents_micros)] += rent_micros
            expected_micros, unpaid_micros, unused_micros = (
                approved_sum_micros,
                due_micros.copy(),
                +rents_micros,
            )
            for due_month, month in product(sorted(due_micros), sorted(rents_micros)):
                covered_micros = min(unpaid_micros[due_month], unused_micros[month]) * (month >= due_month)
                unpaid_micros[due_month] -= covered_micros
                unused_micros[month] -= covered_micros
                expected_micros += covered_micros
            line_micros = sum_lines(document.bills[site], PEAK_CHARGE)
            paid_micros -= line_micros
            # Only refunded rent takes a payment back.
            is_exact = is_confirmed or line_micros > max(old_expected_micros - expected_micros, 0)
            if paid_micros > expected_micros or (paid_micros < expected_micros and is_exact):
                text = (
                    f"site {site} has received peak charges of {paid_micros} by interval {document.interval}"
                )
                verdict.fail("billed", f"{text}, expected {expected_micros}")
                break
