"""The lines that share an amount by energy, and the feeders' gaps that they must pay for."""

from collections import Counter

import numpy as np

from tests.promises.checker.lines import (
    BALANCING,
    FEEDER_LOSS,
    RENT,
    SILENT_PREMIUM,
    check_lines,
    compute_premiums,
    get_prices,
    sum_lines,
)
from tests.promises.checker.wire import QWH_PER_KWH


def check_shares(district, documents, charges, verdict):
    """Each share is the summary's rate times the site's draw plus supply."""
    for document, document_charges in zip(documents, charges, strict=True):
        summary = document.summary
        for site, bill, item in zip(district.sites, document.bills, document_charges, strict=True):
            gross_qwh = (4 * item.gross_wh).tolist()
            member_qwh = max(sum(gross_qwh), 1) * (not site.is_grid_connection)
            loss_rates = (0, 0, 0) if site.feeder is None else summary.loss_rates[site.feeder]
            products = {
                (BALANCING, None): member_qwh * summary.balancing_rate,
                (RENT, None): member_qwh * summary.rent_rate,
                (FEEDER_LOSS, 0): max(gross_qwh[0], 1) * loss_rates[0],
                (FEEDER_LOSS, 1): max(gross_qwh[1], 1) * loss_rates[1],
                (FEEDER_LOSS, None): bill.released_weight_qwh * loss_rates[2],
            }
            check_lines(bill, {key: product // QWH_PER_KWH for key, product in products.items()}, verdict)


def check_feeder_gaps(district, signed, documents, charges, verdict):
    """The value of a check meter's excess is billed as losses and silent premiums, or is held in doubt.

    `documents` must precede every ruling, which moves an amount that no reading shows.
    """
    for feeder, key in enumerate(district.check_meter_keys):
        sites = [index for index, site in enumerate(district.sites) if site.feeder == feeder]
        for document, document_charges in zip(documents if sites else (), charges, strict=False):
            bills = [document.bills[site] for site in sites]
            checked_wh = signed.compute_checked_wh(key, document)
            premiums = compute_premiums(district, document.summary, bills[0])
            # Later bills then correct an estimate of the check meter, or a premium on an estimate.
            if checked_wh is None or (premiums.any() and any(bill.is_estimated for bill in bills)):
                break
            gap_qwh = 4 * (checked_wh - np.sum([bill.metered_wh for bill in bills], 0))
            gap_micros = int((gap_qwh * get_prices(document.summary, bills[0]) // QWH_PER_KWH).sum())
            gap_micros -= sum(document_charges[site].corrected_energy_micros for site in sites)
            paid_micros = document.account_payments_micros[feeder]
            paid_micros += sum(sum_lines(bill, FEEDER_LOSS, SILENT_PREMIUM) for bill in bills)
            # While the gap is in doubt, energy that the sites' meters invent has the reference price.
            premium_micros = int((-gap_qwh * premiums // QWH_PER_KWH).clip(0).sum())
            error_micros = min(abs(paid_micros - gap_micros - item) for item in (0, premium_micros))
            # Each rate is rounded to 1 micro per kWh, and a site's two values and three shares to 1 micro.
            weight_qwh = sum(4 * int(document_charges[site].gross_wh.sum()) for site in sites)
            weight_qwh += sum(bill.released_weight_qwh for bill in bills)
            verdict.count("feeder gaps")
            if error_micros > weight_qwh // QWH_PER_KWH + 5 * (len(sites) + 1):
                text = f"feeder {feeder} pays {paid_micros} in interval {document.interval}"
                verdict.fail("billed", f"{text} for a gap of {gap_micros}")


def check_silent_premiums(district, documents, charges, verdict):
    """Only a member with an unmeasured interval pays one, and a refund is at most what it has paid."""
    silent_sites, paid_micros = set(), Counter()
    for document, document_charges in zip(documents, charges, strict=True):
        for site, (bill, item) in enumerate(zip(document.bills, document_charges, strict=True)):
            if not item.is_measured and not district.sites[site].is_grid_connection:
                silent_sites.add(site)
            paid_micros[site] += (amount_micros := sum_lines(bill, SILENT_PREMIUM))
            if amount_micros and (site not in silent_sites or paid_micros[site] < 0):
                text = f"site {site}'s bill for interval {document.interval} has a silent premium"
                verdict.fail("billed", f"{text} of {amount_micros} without a cause")
