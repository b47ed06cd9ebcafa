"""Locates a meter whose gain changes abruptly, also where the feeder's gap stays inside the band.

The regression predicts an honest feeder's residual to about 0.4% of its throughput, so a step in it shows at
once. The step then has the shape of the false meter's energy. Where several meters have that shape, the false
one is the site whose shortfall against its schedule made the same step in the same interval. A site that
really uses less also falls short, but leaves the residual as it was.
"""

from typing import Final

import numpy as np

from gridquorum.market.arithmetic import PPM, clip_magnitude, pack_array, unpack_array
from gridquorum.market.regression import Regression
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

STEP_STANDARD_DEVIATIONS: Final = 3
MIN_STEP_PPM: Final = 10_000
# Scores are sums of squared standard deviations over the samples after the first.
MIN_SCORE_PER_SAMPLE: Final = 4
CONFIRMING_SCORE: Final = 100
BASELINE_SAMPLE_COUNT: Final = 6
MIN_STEP_SAMPLE_COUNT: Final = 4
MIN_SHORTFALL_SAMPLE_COUNT: Final = 6
MAX_STEP_SAMPLE_COUNT: Final = 8
# A meter has the step's shape if the chi-squared of its best gain is below this, and is ruled out if it
# exceeds the best meter's by the margin.
MAX_SHAPE_MISFIT: Final = 30
SHAPE_MARGIN: Final = 36
# A site's shortfall must leave this many times less squared step than each other explanation.
SITE_MARGIN: Final = 2
# Against a check meter that may have the shape. The first sample counts twice, so that a deviation which
# begins one interval after the step leaves at least 2/9 of it.
CHECK_METER_MARGIN: Final = 8
# Keeps every sum of squares within int64.
MAX_VALUE: Final = 1 << 27
_SHAPE_SCALE: Final = 16


class Step(Record, frozen=True):
    # As it was before the step.
    regression: Regression
    # Sums over the samples. By meter: the squared step that its shortfall leaves, which for the check meter
    # is all of it; and, in standard deviations times _SHAPE_SCALE, step times energy and squared energy.
    packed_sums: bytes = b""
    squared_step: int = 0
    sample_count: int = 0

    @property
    def score(self) -> int:
        return self.squared_step // _SHAPE_SCALE**2

    @property
    def is_confirmed(self) -> bool:
        return self.score >= CONFIRMING_SCORE

    @property
    def is_open(self) -> bool:
        """One outlier is no step."""
        is_lasting = self.score >= MIN_SCORE_PER_SAMPLE * (self.sample_count - 1)
        return is_lasting and self.sample_count < MAX_STEP_SAMPLE_COUNT


def extend_baseline(packed_baseline: bytes, shortfalls_wh: Int64Array) -> bytes:
    """A baseline has the sites' shortfalls in the latest samples outside steps."""
    row = pack_array(shortfalls_wh.clip(-MAX_VALUE, MAX_VALUE))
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
    baseline_wh = unpack_array(packed_baseline, len(shortfalls_wh))
    changes_wh = shortfalls_wh.clip(-MAX_VALUE, MAX_VALUE) - baseline_wh
    # A site that returns to its schedule, as after an outage, is no suspect.
    changes_wh[:, np.abs(shortfalls_wh) < np.abs(baseline_wh).min(0)] = 0
    sums = np.zeros((3, len(energies_wh)), np.int64)
    # Against each earlier sample and not their mean, since a shortfall that varies matches more easily.
    sums[0] = np.append(((step_wh - changes_wh) ** 2).sum(0) // len(changes_wh), step_wh**2)
    squared_step = step.squared_step
    # The gain changed at an unknown time within the first interval, so that has no shape.
    if step.sample_count:
        values_wh = np.append(energies_wh.clip(-MAX_VALUE, MAX_VALUE), step_wh)
        values = (values_wh * _SHAPE_SCALE // max(standard_deviation_wh, 1)).clip(-MAX_VALUE, MAX_VALUE)
        sums[1], sums[2] = values[-1] * values[:-1], values[:-1] ** 2
        squared_step += int(values[-1]) ** 2
        sums += unpack_array(step.packed_sums, len(energies_wh))
    else:
        sums[0] *= 2
    return Step(step.regression, pack_array(sums), squared_step, step.sample_count + 1)


def locate_step(step: Step, meter_count: int, is_outside_band: bool) -> int | None:
    """Return the position of the only site that explains the step."""
    if step.sample_count < MIN_STEP_SAMPLE_COUNT or not step.is_confirmed:
        return None
    shortfall_misfits, *sums = unpack_array(step.packed_sums, meter_count).tolist()
    shape_misfits = [
        (step.squared_step - product**2 // max(squared_energy, 1)) // _SHAPE_SCALE**2
        for product, squared_energy in zip(*sums, strict=True)
    ]
    limit, check_meter = min(shape_misfits) + SHAPE_MARGIN, meter_count - 1
    max_misfit = shortfall_misfits[check_meter] if step.sample_count >= MIN_SHORTFALL_SAMPLE_COUNT else 0
    is_close = [CHECK_METER_MARGIN * misfit < max_misfit for misfit in shortfall_misfits]
    # A meter that stops, or leaves out one load, lacks the shape. For a large gap a close shortfall suffices.
    candidates = [
        meter
        for meter, misfit in enumerate(shape_misfits)
        if misfit < limit or (is_outside_band and is_close[meter])
    ]
    best, *others = sorted(candidates, key=shortfall_misfits.__getitem__)
    # A rival whose shortfall is far off must not favour a site whose shortfall explains nothing.
    rival_misfits = [min(misfit, shortfall_misfits[check_meter]) for misfit in shortfall_misfits]
    is_located = (
        best != check_meter
        and (is_close[best] or (check_meter not in others and shape_misfits[best] < MAX_SHAPE_MISFIT))
        and all(SITE_MARGIN * shortfall_misfits[best] < rival_misfits[other] for other in others)
    )
    return best if is_located else None
