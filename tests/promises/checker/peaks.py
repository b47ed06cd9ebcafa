"""A grid connection is paid its declared charge on each rise of a month's peak import, once."""

from tests.promises.checker.lines import PEAK_CHARGE, sum_lines
from tests.promises.checker.rent import compute_grid_rent


def check_peak_charges(district, signed, positions, days, has_false_meter, verdict):
    """Only the holder's later rent pays beyond the approved rate. A false meter can refute a true import."""
    for site, card in enumerate(district.sites):
        # By month: the highest of the imports and base peaks, plus the declared mask.
        peaks_w, expected_micros, paid_micros, unpaid_micros = {}, 0, 0, 0
        for day in days:
            for index, document in enumerate(day.documents if card.is_grid_connection else ()):
                import_w = -4 * day.get_metered_wh(site, index)[0]
                rent_micros, charge = compute_grid_rent(
                    signed, positions[document.interval], document, site, -import_w
                )
                if charge:
                    old_w = max(peaks_w.get(charge.month, 0), charge.masked_base_w)
                    masked_w = import_w - charge.base_w + charge.masked_base_w
                    peaks_w[charge.month] = max(peaks_w.get(charge.month, 0), masked_w)
                    rate = min(charge.micros_per_kw, district.peak_micros_per_kw)
                    rise_w = max(masked_w - old_w, 0)
                    expected_micros += rise_w * rate // 1000
                    unpaid_micros += rise_w * charge.micros_per_kw // 1000 - rise_w * rate // 1000
                advance_micros = min(unpaid_micros, max(int(rent_micros), 0))
                expected_micros, unpaid_micros = (
                    expected_micros + advance_micros,
                    unpaid_micros - advance_micros,
                )
            paid_micros -= (line_micros := sum_lines(day.bills[site], PEAK_CHARGE))
            is_short = paid_micros < expected_micros and not has_false_meter
            if line_micros > 0 or paid_micros > expected_micros or is_short:
                text = f"site {site} has received peak charges of {paid_micros} by {day.name}"
                verdict.fail("billed", f"{text}, expected {expected_micros}")
                break
