"""A row is marked as cut, which waives its deviation fee, only where a limit can have bound it."""

import numpy as np

from tests.promises.checker import wire
from tests.promises.checker.caps import compute_cap_w
from tests.promises.checker.fallback_cuts import compute_fallback_cuts_w


def check_cuts(district, ledger, signed, documents, verdict):
    previous_rows, has_correction = {}, False
    # The site, market and interval of each mark so far.
    marked_cells = set()
    for solve in ledger.solves.values():
        if not solve.is_published:
            continue
        has_correction |= solve.is_correction
        rows = wire.decode_rows(ledger.get_schedule_leaves(solve.last_height) or [])
        if rows and not solve.is_amendment:
            cuts_w = compute_fallback_cuts_w(district, ledger, signed, solve, rows, previous_rows)
            marked_cells |= {
                (site, market, solve.first_interval + column)
                for site, market, column in np.argwhere(cuts_w).tolist()
            }
        for row in (row for row in rows if row.is_cut.any()):
            # A correction can make a row count as missed, which the bills do not show.
            previous_row = None if has_correction else previous_rows.get(row.site)
            history_w = _compute_history_w(district, documents, row.site, previous_row, solve)
            bounds_w = np.hstack(signed.get_bounds_w(row.site, solve.terms_height))
            for market, column in np.argwhere(row.is_cut).tolist():
                interval = row.first_interval + column
                is_corrected = solve.is_correction and interval == solve.first_interval
                is_kept = is_corrected or solve.is_amendment or not row.round
                if is_kept and (row.site, market, interval) in marked_cells:
                    continue
                marked_cells.add((row.site, market, interval))
                verdict.count("cut cells")
                # A bid's limit applies to its whole row, while a held row is cut in single intervals.
                bid_w = [] if is_kept else row.power_w[market, int(solve.is_correction) :]
                if not is_at_limit(row.power_w[market, column], bid_w, history_w[market], bounds_w[market]):
                    text = f"site {row.site}'s row of solve {solve.number} is marked as cut"
                    verdict.fail("billed", f"{text} in interval {interval}, where no limit binds it")
        previous_rows = {row.site: row for row in rows}


def is_at_limit(power_w, bid_w, history_w, bounds_w):
    """A limit lies between the site's history and its bounds, which are each a lower and an upper power."""
    return any(
        max([sign * history_w[side], *(sign * item_w for item_w in bid_w)])
        <= sign * power_w
        < sign * bounds_w[side]
        for side, sign in enumerate((-1, 1))
    )


def _compute_history_w(district, documents, site, previous_row, solve):
    """Return by market the range that no limit excludes. A grid connection has no trading limit."""
    if district.sites[site].is_grid_connection:
        return np.array([(-np.inf, np.inf)] * 2)
    bills = [document.bills[site] for document in documents if document.height < solve.terms_height]
    powers_w = [(0, 0), *(4 * np.array(bill.metered_wh) for bill in bills if not bill.is_estimated)]
    # In its first day a site's last row counts as metered, unless it keeps missing its rows.
    is_reliable = np.isinf(compute_cap_w(district, documents, site, solve.terms_height)).all()
    if previous_row and is_reliable and len(powers_w) < wire.HORIZON:
        powers_w += list(previous_row.power_w.T)
    return np.stack((np.min(powers_w, 0), np.max(powers_w, 0)), 1)
