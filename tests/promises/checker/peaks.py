"""A grid connection is paid its declared charge on each rise of a month's peak import, once."""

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
        expected_micros = paid_micros = due_micros = rent_micros = 0
        for document, document_charges, is_confirmed in zip(documents, charges, are_confirmed, strict=True):
            for charge, import_w in document_charges[site].imports:
                # Only the rent of the latest month pays for the part that the district has not approved.
                rent_micros *= charge.month <= max(peaks_w, default=charge.month)
                old_w = max(peaks_w.get(charge.month, 0), charge.masked_base_w)
                masked_w = import_w - charge.base_w + charge.masked_base_w
                peaks_w[charge.month] = max(peaks_w.get(charge.month, 0), masked_w)
                rise_w = max(masked_w - old_w, 0)
                approved_micros = rise_w * min(charge.micros_per_kw, district.peak_micros_per_kw) // 1000
                expected_micros += approved_micros
                due_micros += rise_w * charge.micros_per_kw // 1000 - approved_micros
            rent_micros += get_amount(document.bills[site], RENT, 0)
            covered_micros = min(due_micros, max(rent_micros, 0))
            due_micros, rent_micros = due_micros - covered_micros, rent_micros - covered_micros
            expected_micros += covered_micros
            paid_micros -= sum_lines(document.bills[site], PEAK_CHARGE)
            if paid_micros > expected_micros or (paid_micros < expected_micros and is_confirmed):
                text = (
                    f"site {site} has received peak charges of {paid_micros} by interval {document.interval}"
                )
                verdict.fail("billed", f"{text}, expected {expected_micros}")
                break
