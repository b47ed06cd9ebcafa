"""Locates a meter whose gain changes abruptly, also where the feeder's gap stays inside the band.

The regression predicts an honest feeder's residual to about 0.4% of its throughput, so a step in it shows at
once. The step then has the shape of the false meter's energy. Where several meters have that shape, the false
one is the site whose shortfall against its schedule made the same step in the same interval. A site that
really uses less also falls short, but leaves the residual as it was. See locations.py for the terms.
"""

from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arithmetic import PPM, clip_magnitude, pack_array, unpack_array
from gridquorum.market.metering import locations
from gridquorum.market.metering.locations import MIN_LOCATING_SAMPLE_COUNT, Location, select_explaining
from gridquorum.market.metering.regression import Regression, predict_residual_wh
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import Int64Array

STEP_STANDARD_DEVIATIONS: Final = 3
MIN_STEP_PPM: Final = 10_000
# Scores are sums of squared standard deviations over the samples after the first.
MIN_SCORE_PER_SAMPLE: Final = 4
CONFIRMING_SCORE: Final = 100
# Applies if a site's shortfall made the same step. An error of the prediction has no such match.
MATCHED_CONFIRMING_SCORE: Final = 64
BASELINE_SAMPLE_COUNT: Final = 6
MAX_STEP_SAMPLE_COUNT: Final = 8
# A meter has the step's shape if the chi-squared of its best gain is below this.
MAX_SHAPE_MISFIT: Final = 30
# Keeps every sum of squares within int64.
MAX_VALUE: Final = 1 << 27
_SHAPE_SCALE: Final = 16

# Rows of a step's sums. The misfits of: the growth of a site's shortfall; any change of its shortfall, or
# all of it if it has just shrunk; and the fall of its metered energy, which shows a site that bids as it
# meters. Then its squared shortfall, and in standard deviations times _SHAPE_SCALE: step times energy, and
# squared energy.
_GROWTH, _CHANGE, _FALL, _SQUARED_SHORTFALL, _PRODUCT, _SQUARED_ENERGY = _ROWS = range(6)


class DistrictBalance(NamedTuple):
    """One interval of the district's meters, and their regression before it."""

    regression: Regression
    energies_wh: list[int]
    residual_wh: int


class Step(Record, frozen=True):
    # As it was before the step.
    regression: Regression
    # Over the samples, by row and meter.
    packed_sums: bytes = b""
    squared_step: int = 0
    sample_count: int = 0
    # As it was before the step.
    district_regression: Regression | None = None
    # The district's chi-squared if the step is the check meter's, less that if it is not.
    district_excess: int = 0

    @property
    def score(self) -> int:
        return self.squared_step // _SHAPE_SCALE**2

    @property
    def is_confirmed(self) -> bool:
        misfits = unpack_array(self.packed_sums).reshape(len(_ROWS), -1)[_GROWTH].tolist()
        is_matched = bool(select_explaining(range(len(misfits)), misfits, locations.NAMING_MARGIN))
        return self.score >= (MATCHED_CONFIRMING_SCORE if is_matched else CONFIRMING_SCORE)

    @property
    def is_open(self) -> bool:
        """One outlier is no step."""
        is_lasting = self.score >= MIN_SCORE_PER_SAMPLE * (self.sample_count - 1)
        return is_lasting and self.sample_count < MAX_STEP_SAMPLE_COUNT


def extend_baseline(packed_baseline: bytes, energies_wh: Int64Array, shortfalls_wh: Int64Array) -> bytes:
    """A baseline has the sites' energies and shortfalls in the latest samples outside steps."""
    row = pack_array(np.stack((energies_wh[:-1], shortfalls_wh)).clip(-MAX_VALUE, MAX_VALUE))
    return (packed_baseline + row)[-BASELINE_SAMPLE_COUNT * len(row) :]


def is_step(step_wh: int, standard_deviation_wh: int, throughput_wh: int) -> bool:
    """`step_wh` is the residual less its prediction."""
    return abs(step_wh) > max(
        STEP_STANDARD_DEVIATIONS * standard_deviation_wh, throughput_wh * MIN_STEP_PPM // PPM
    )


def extend_step(
    step: Step,
    packed_baseline: bytes,
    step_wh: int,
    standard_deviation_wh: int,
    energies_wh: Int64Array,
    shortfalls_wh: Int64Array,
) -> Step:
    step_wh = clip_magnitude(step_wh, MAX_VALUE)
    energies_wh, shortfalls_wh = (array.clip(-MAX_VALUE, MAX_VALUE) for array in (energies_wh, shortfalls_wh))
    baseline_wh = unpack_array(packed_baseline, 2, len(shortfalls_wh))
    # Against each earlier sample and not their mean, since a shortfall that varies matches more easily.
    misfits = ((step_wh - shortfalls_wh + baseline_wh[:, 1]) ** 2).sum(0) // len(baseline_wh)
    has_shrunk = np.abs(shortfalls_wh) < np.abs(baseline_wh[:, 1])
    sums = np.zeros((len(_ROWS), len(energies_wh)), np.int64)
    sums[:_PRODUCT] = step_wh**2
    sums[_GROWTH, :-1] = np.where(has_shrunk.all(0), step_wh**2, misfits)
    sums[_CHANGE, :-1] = np.where(
        has_shrunk.any(0), misfits.clip(max=(step_wh - shortfalls_wh) ** 2), misfits
    )
    sums[_FALL, :-1] = (step_wh + energies_wh[:-1] - baseline_wh[-1, 0]) ** 2
    sums[_SQUARED_SHORTFALL, :-1] = shortfalls_wh**2
    if not step.sample_count:
        # The gain changed at an unknown time within this interval, so it has no shape. It counts twice, so
        # that a deviation which begins one interval after the step leaves at least 2/9 of it.
        return replace(step, packed_sums=pack_array(2 * sums), sample_count=1)
    values = np.append(energies_wh, step_wh) * _SHAPE_SCALE // max(standard_deviation_wh, 1)
    values = values.clip(-MAX_VALUE, MAX_VALUE)
    sums[_PRODUCT], sums[_SQUARED_ENERGY] = values[-1] * values[:-1], values[:-1] ** 2
    sums += unpack_array(step.packed_sums, len(energies_wh))
    squared_step = step.squared_step + int(values[-1]) ** 2
    return replace(
        step, packed_sums=pack_array(sums), squared_step=squared_step, sample_count=step.sample_count + 1
    )


def compare_district(
    step: Step, step_wh: int, district: DistrictBalance, parameters: MeteringParameters
) -> Step:
    """A false check meter makes the opposite step in the district's residual. A site's meter makes none."""
    prior = district.regression if step.sample_count == 1 else step.district_regression
    # A site that has joined adds a column.
    if prior is None or len(prior.packed_errors) != len(district.regression.packed_errors):
        return step
    mean_wh, deviation_wh = predict_residual_wh(prior, district.energies_wh, parameters)
    change_wh = district.residual_wh - mean_wh
    excess = ((change_wh + step_wh) ** 2 - change_wh**2) // max(deviation_wh, 1) ** 2
    total_excess = clip_magnitude(step.district_excess + excess, MAX_VALUE)
    return replace(step, district_regression=prior, district_excess=total_excess)


def locate_step(step: Step, gross_wh: list[int], is_outside_band: bool) -> Location:
    """`gross_wh` is by meter, in the latest sample."""
    sums, meters = unpack_array(step.packed_sums, len(gross_wh)).tolist(), range(len(gross_wh))
    shape_misfits = [
        (step.squared_step - product**2 // max(squared_energy, 1)) // _SHAPE_SCALE**2
        for product, squared_energy in zip(sums[_PRODUCT], sums[_SQUARED_ENERGY], strict=True)
    ]
    best_misfit = min(shape_misfits)
    excesses = [misfit - best_misfit for misfit in shape_misfits]
    excesses[-1] += step.district_excess
    is_check_meter_true = excesses[-1] >= locations.CLOSE_SHAPE_MARGIN
    shaped = {meter for meter in meters if excesses[meter] < locations.SHAPE_MARGIN}
    plausible = {
        site
        for site in shaped - {meters[-1]}
        if excesses[site] < locations.CLOSE_SHAPE_MARGIN
        and step.squared_step <= locations.MAX_GAP_PER_METERED**2 * sums[_SQUARED_ENERGY][site]
    }
    # A meter that stops, or leaves out one load, lacks the shape.
    needs_shape = best_misfit < MAX_SHAPE_MISFIT and not is_outside_band
    short = select_explaining(shaped if needs_shape else meters, sums[_GROWTH])
    unscheduled = set() if short & shaped else _select_unscheduled(step, sums, plausible)
    # Fewer samples fit too many sites.
    if step.sample_count < MIN_LOCATING_SAMPLE_COUNT:
        return Location(None, frozenset(short & shaped | unscheduled))
    suspects = short | select_explaining(plausible, sums[_FALL], locations.NAMING_MARGIN)
    site = locations.find_sole_explanation(suspects, sums[_GROWTH], excesses, gross_wh)
    suspects |= select_explaining(shaped, sums[_CHANGE]) | unscheduled
    # The shape alone names nobody: a prediction that has absorbed an older lie makes steps of any shape.
    if not suspects and is_check_meter_true:
        suspects = plausible
    candidate = site if step.is_confirmed else None
    return Location(candidate if is_check_meter_true else None, frozenset(suspects), candidate)


def _select_unscheduled(step: Step, sums: list[list[int]], sites: set[int]) -> set[int]:
    """Return the sites that could read up to a third low, and are off their schedule by half of the step.

    A liar's own deviation can spoil every match with the step, but it rarely cancels the shortfall.
    """
    return {
        site
        for site in sites
        if sums[_PRODUCT][site] > 0
        and 4 * step.squared_step <= sums[_SQUARED_ENERGY][site]
        and 4 * sums[_SQUARED_SHORTFALL][site] > sums[_GROWTH][-1]
    }
