"""What follows for each bill from its site's readings, including what they change in earlier intervals."""

from collections import defaultdict, namedtuple
from dataclasses import dataclass

import numpy as np

from tests.promises.checker.lines import compute_premiums, get_prices
from tests.promises.checker.wire import INTERVAL_MS, QWH_PER_KWH

# The first three are by market. `rent_micros` is negative before the missed rows' cover limits it.
# `corrected_rents` splits `corrected_rent_micros` by interval, each part with that interval's peak charge.
# `imports` has the peak charge and the mean import of each interval that the bill's readings complete.
# `unplanned_correction_qwh` is by market what those readings add to earlier unplanned intervals.
Charges = namedtuple(
    "Charges",
    "fees_micros corrections_micros gross_wh corrected_energy_micros rent_micros corrected_rent_micros "
    "corrected_rents peak_charge imports is_measured unplanned_correction_qwh",
)
# The rows of `BilledInterval.compute_costs`.
ENERGY, FEE, MISSED = range(3)
MAX_REVISABLE_TRADE_COUNT = 8


@dataclass
class BilledInterval:
    """What the bills so far have assumed of one site's interval. The arrays are by market."""

    document: tuple
    row_w: np.ndarray
    prices: np.ndarray
    premiums: np.ndarray
    adder: int
    # Power beyond a cut row, in the row's direction, costs no fee.
    is_cut: np.ndarray
    # The grid connection's rent in its trades, and the terms of the last one.
    traded_rent: tuple | None
    measured_wh: np.ndarray
    estimated_wh: np.ndarray
    uncovered_ms: int

    @property
    def power_w(self):
        return 4 * (self.measured_wh + self.estimated_wh)

    @property
    def peak_charge(self):
        return self.traded_rent and self.traded_rent[1][4]

    def compute_costs(self):
        deviation_qwh = self.power_w - self.row_w
        is_free = self.is_cut & (np.sign(deviation_qwh) != -np.sign(self.row_w))
        missed_qwh = (-deviation_qwh).clip(self.row_w.clip(max=0), self.row_w.clip(0))
        fees = abs(deviation_qwh) * ~is_free * self.adder
        return (
            np.array((deviation_qwh * self.prices, fees, (missed_qwh * self.premiums).clip(0))) // QWH_PER_KWH
        )

    def compute_rent(self):
        if not self.traded_rent:
            return 0
        (rent_micros, terms), price = self.traded_rent, self.document.summary.prices[0]
        rent_micros -= _compute_rent(terms, price, self.row_w[0])
        return rent_micros + _compute_rent(terms, price, self.power_w[0])

    def apply_readings(self, measured_wh, covered_ms):
        """The readings replace the estimate in proportion to the time that they add."""
        added_ms = self.uncovered_ms - (INTERVAL_MS - covered_ms)
        self.estimated_wh = self.estimated_wh - self.estimated_wh * added_ms // self.uncovered_ms
        self.measured_wh, self.uncovered_ms = measured_wh, INTERVAL_MS - covered_ms


def compute_charges(district, signed, positions, documents):
    """Return the `Charges` by document and site."""
    sites = range(len(district.sites))
    return list(
        zip(*(_iterate_charges(district, signed, positions, documents, site) for site in sites), strict=True)
    )


def _iterate_charges(district, signed, positions, documents, site):
    is_grid, key, estimated = district.sites[site].is_grid_connection, district.sites[site].meter_key, []
    # By interval and register: the energy beyond that of an even spread.
    shifts_wh, known_ends_ms = defaultdict(lambda: np.zeros(4, np.int64)), set()
    for document in documents:
        bill, summary, position = document.bills[site], document.summary, positions.get(document.interval)
        row_w = np.array(bill.scheduled_w)
        expected = {item.document.interval: (item.estimated_wh, item.uncovered_ms) for item in estimated}
        expected[document.interval] = row_w // 4, INTERVAL_MS
        for span in signed.list_spans(key, document):
            if span.end_ms not in known_ends_ms and span.is_long:
                _add_shifts(shifts_wh, span, expected)
            known_ends_ms.add(span.end_ms)
        changes_micros, corrected_rents = np.zeros((3, 2), np.int64), []
        unplanned_correction_qwh = np.zeros(2, np.int64)
        for earlier in estimated:
            old_micros, old_rent_micros = earlier.compute_costs(), earlier.compute_rent()
            steps_wh, covered_ms = signed.measure_interval(key, earlier.document.interval, document)
            steps_wh = steps_wh + shifts_wh[earlier.document.interval]
            old_w = earlier.power_w
            earlier.apply_readings(steps_wh[::2] - steps_wh[1::2], covered_ms)
            unplanned_correction_qwh += (earlier.power_w - old_w) * earlier.document.summary.is_unplanned
            changes_micros += earlier.compute_costs() - old_micros
            change_micros = max(earlier.compute_rent(), 0) - max(old_rent_micros, 0)
            corrected_rents.append((earlier.peak_charge, change_micros))
        steps_wh, covered_ms = signed.measure_interval(key, document.interval, document)
        steps_wh = steps_wh + shifts_wh[document.interval]
        has_row = not (is_grid or summary.is_unplanned or summary.is_fee_waived)
        current = BilledInterval(
            document,
            row_w,
            get_prices(summary, bill),
            compute_premiums(district, summary, bill) * has_row,
            district.deviation_adder_micros_per_kwh * has_row,
            position.is_cut[site] if position else np.zeros(2, bool),
            _compute_traded_rent(signed, position.trades, document, site) if is_grid and position else None,
            steps_wh[::2] - steps_wh[1::2],
            row_w * (INTERVAL_MS - covered_ms) // (4 * INTERVAL_MS),
            INTERVAL_MS - covered_ms,
        )
        completed = [item for item in (*estimated, current) if not item.uncovered_ms]
        yield Charges(
            (changes_micros + current.compute_costs())[FEE].tolist(),
            (changes_micros[ENERGY] + changes_micros[MISSED]).tolist(),
            steps_wh[::2] + steps_wh[1::2] + abs(current.estimated_wh),
            int(changes_micros[ENERGY].sum()),
            current.compute_rent(),
            sum(change_micros for _, change_micros in corrected_rents),
            corrected_rents,
            current.peak_charge,
            [(item.peak_charge, -int(item.power_w[0])) for item in completed if item.peak_charge],
            signed.is_measured(key, document),
            unplanned_correction_qwh,
        )
        estimated = [item for item in (*estimated, current) if item.uncovered_ms]


def _add_shifts(shifts_wh, span, expected):
    """Each register fills the estimates in proportion, and its excess is spread evenly.

    `expected` has by interval, oldest first, the estimated energy and the time that it stands for.
    """
    parts = [(interval, *span.cut_interval(interval)) for interval in expected]
    total_ms = sum(overlap_ms for _, _, overlap_ms in parts)
    for register in range(4 if total_ms else 0):
        market, sign, weights_wh = register // 2, -1 if register % 2 else 1, []
        for interval, _, overlap_ms in parts:
            estimated_wh, uncovered_ms = expected[interval]
            weights_wh.append(
                max(sign * (int(estimated_wh[market]) * min(overlap_ms, uncovered_ms) // uncovered_ms), 0)
            )
        total_wh = sum(int(even_wh[register]) for _, even_wh, _ in parts)
        filled_wh, earlier_wh, elapsed_ms = min(total_wh, sum(weights_wh)), 0, 0
        for count, (interval, even_wh, overlap_ms) in enumerate(parts, 1):
            elapsed_ms += overlap_ms
            sum_wh = filled_wh * sum(weights_wh[:count]) // max(sum(weights_wh), 1)
            sum_wh += (total_wh - filled_wh) * elapsed_ms // total_ms
            shifts_wh[interval][register] += sum_wh - earlier_wh - even_wh[register]
            earlier_wh = sum_wh


def _compute_traded_rent(signed, trades, document, site):
    """A trade has the tariff in force, or a later one that names its solve or an earlier one."""
    tariffs = signed.list_grid_terms(site, document.interval, document.height)
    rent_micros, old_w, old_terms = 0, 0, None
    for index, trade in enumerate(trades):
        later_trades = trades[index + MAX_REVISABLE_TRADE_COUNT :]
        applicable = [
            terms
            for height, solve, terms in tariffs
            if height <= trade.height
            or (
                solve is not None
                and solve <= trade.solve
                and all(height <= item.height for item in later_trades)
            )
        ]
        new_w = trade.power_w[site, 0]
        if applicable:
            terms = applicable[-1]
            # The old position counts within its own limits.
            rent_micros -= _compute_rent(terms[:2] + (old_terms or terms)[2:], trade.price, old_w)
            rent_micros, old_terms = rent_micros + _compute_rent(terms, trade.price, new_w), terms
        old_w = new_w
    return old_terms and (rent_micros, old_terms)


def _compute_rent(terms, price, power_w):
    import_price, export_price, max_import_w, max_export_w, _, own_supply_w, own_draw_w = terms
    if power_w < 0:
        tariff_price, margin, energy_qwh = import_price, price - import_price, min(-power_w, max_import_w)
    else:
        tariff_price, margin, energy_qwh = export_price, export_price - price, min(power_w, max_export_w)
    energy_qwh = max(energy_qwh - (own_supply_w if power_w < 0 else own_draw_w), 0)
    return int(energy_qwh) * margin // QWH_PER_KWH if 64 * margin > abs(tariff_price) else 0
