"""The answer that validators give for a silent grid connection, from the tariff that it has signed.

The utility supplies whatever the other sites draw, whether or not the connection's agent runs. A fixed row
would make those sites balance around a limit that does not exist.
"""

from bisect import bisect_left
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gridquorum.protocol.units import MAX_POWER_W, PRICE_SCALE, Int64Array


class GridOffer(Struct, frozen=True):
    """Arrays are by interval, and prices are in the unit of a solve's."""

    site: int
    # If so, no agent exists that could answer instead.
    is_shared_limit: bool
    import_prices: Int64Array
    # By step, in the order of the prices, from the lowest export price on: the site's marginal cost while its
    # import is below that limit. An export is a negative import. Beyond the last, it is the import price.
    step_prices: Int64Array
    step_limits_w: Int64Array
    max_import_w: Int64Array
    max_export_w: Int64Array
    # The cost of raising a month's peak, as the price of one interval's energy.
    peak_price: int
    # The most of `peak_price` that one interval bears.
    max_surcharges: Int64Array
    # The import that raises no peak.
    paid_peak_w: Int64Array
    month_start_intervals: Int64Array
    # The surcharge on a flow beyond the largest export and import of `contract_w`.
    excess_price: int
    contract_w: Int64Array

    def get_marginal_costs(self, import_w: Int64Array) -> Int64Array:
        """Without the peak charge."""
        costs = np.where(import_w <= self.step_limits_w, self.step_prices, self.import_prices).min(0)
        excess_w = import_w - import_w.clip(-self.contract_w[0], self.contract_w[1])
        return np.asarray(costs + self.excess_price * np.sign(excess_w))

    def compute_answer(self, reference_w: Int64Array, step_w: Int64Array, prices: Int64Array) -> Int64Array:
        """Return the electricity of the local step, as defined in `exchange/update.py`."""
        # The product of a step and a price can exceed int64.
        exact_step_w = step_w.clip(1).astype(object)

        def compute_unlimited(costs: Int64Array) -> NDArray[Any]:
            change_w = (exact_step_w * (prices - costs) + PRICE_SCALE // 2) // PRICE_SCALE
            return np.asarray(change_w - reference_w)

        def compute_import(costs: Int64Array) -> NDArray[Any]:
            import_w = compute_unlimited(costs)
            if not self.excess_price:
                return import_w
            lower_w = np.minimum(compute_unlimited(costs - self.excess_price), -self.contract_w[0])
            upper_w = np.maximum(compute_unlimited(costs + self.excess_price), self.contract_w[1])
            return np.asarray(import_w.clip(lower_w, upper_w))

        import_w = compute_import(self.import_prices)
        if self.peak_price:
            surcharged_w = compute_import(self.import_prices + self.max_surcharges)
            peaks_w = self._compute_peaks(compute_unlimited(self.import_prices), exact_step_w)
            import_w = peaks_w.clip(surcharged_w, import_w)
        import_w = np.maximum(
            import_w, np.minimum(compute_import(self.step_prices), self.step_limits_w).max(0)
        )
        return -np.array(import_w.clip(-self.max_export_w, self.max_import_w), np.int64)

    def _compute_peaks(self, import_w: NDArray[Any], step_w: NDArray[Any]) -> Int64Array:
        """Raise each month's peak until the surcharges that keep `import_w` within it sum to `peak_price`."""
        peak_w = self.paid_peak_w.copy()

        def is_sufficient(rise_w: int) -> bool:
            surcharges = (import_w - peak_w - rise_w) * PRICE_SCALE // step_w
            surcharges -= self.excess_price * (peak_w + rise_w >= self.contract_w[1])
            surcharges = surcharges.clip(0, self.max_surcharges)
            return bool(
                surcharges[is_in_month & (peak_w + rise_w < self.max_import_w)].sum() <= self.peak_price
            )

        for start_interval in np.unique(self.month_start_intervals):
            is_in_month = self.month_start_intervals == start_interval
            peak_w[is_in_month] += bisect_left(range(MAX_POWER_W), True, key=is_sufficient)
        return peak_w
