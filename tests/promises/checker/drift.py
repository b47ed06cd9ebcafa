"""Drift is accounted for exactly, and repaid by shifts of the next intervals' balance targets."""

import numpy as np

from tests.promises.checker import wire

SHIFTED_INTERVAL_COUNT = 8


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
