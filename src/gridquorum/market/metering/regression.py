"""Bayesian regression of a feeder's unexplained energy on its meters, as a fixed-point Kalman filter.

The model is `residual = sum(error[i] * energy[i]) + noise`. Under honest meters each gain error has the
prior standard deviation 1, in units of the meters' tolerance. Meter i's score is its estimated error squared
over that estimate's variance: chi-squared with one degree of freedom if all are honest, and also the amount
by which "only meter i is false" lowers the chi-squared of all samples. A sample costs O(n^2).
"""

from math import isqrt
from typing import Final

import numpy as np

from gridquorum.market.arithmetic import PPM, clip_magnitude, pack_array, pack_zeros, unpack_array
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import Int64Array

# With these scales, and the limits below, no product exceeds 2^62.
VALUE_BITS: Final = 12
COVARIANCE_BITS: Final = 28
MAX_TOLERANCE_TO_NOISE_RATIO: Final = 8
MAX_RESIDUAL: Final = 1 << (VALUE_BITS + 12)
MAX_METER_COUNT: Final = 256
# Registers count whole Wh, and both ends of an interval are rounded.
ROUNDING_NOISE_WH: Final = 2
# In standard deviations. The rest of an innovation is a gain error that the filter has yet to learn.
MAX_NOISE: Final = 3 << VALUE_BITS


class Regression(Record, frozen=True):
    packed_errors: bytes
    packed_covariance: bytes
    sample_count: int = 0
    # The sum of the squared normalised innovations, scaled by 2^VALUE_BITS.
    chi_squared: int = 0


def create_regression(meter_count: int) -> Regression:
    covariance = np.eye(meter_count, dtype=np.int64) << COVARIANCE_BITS
    return Regression(pack_zeros(meter_count), pack_array(covariance))


def _get_deviations_ppm(parameters: MeteringParameters) -> tuple[int, int]:
    """Return the standard deviations of a meter's gain and of its noise."""
    tolerance_ppm = max(parameters.meter_tolerance_ppm, 1)
    noise_ppm = max(parameters.meter_noise_ppm * 9 // 8, tolerance_ppm // MAX_TOLERANCE_TO_NOISE_RATIO, 1)
    # A uniform gain error within the tolerance has 0.58 of it as its standard deviation.
    return tolerance_ppm * 2 // 3, noise_ppm


def _normalise(energies_wh: list[int], parameters: MeteringParameters) -> tuple[Int64Array, int]:
    """Return the regressors in units of the sample's noise, and that noise."""
    count, (prior_ppm, noise_ppm) = len(energies_wh), _get_deviations_ppm(parameters)
    norm_wh = isqrt(sum([energy_wh * energy_wh for energy_wh in energies_wh]))
    noise_microwh = noise_ppm * (norm_wh + 1) + ROUNDING_NOISE_WH * isqrt(count) * PPM
    row = np.array(
        [(energy_wh * prior_ppm << VALUE_BITS) // noise_microwh for energy_wh in energies_wh], np.int64
    )
    return row, noise_microwh


def _remove_noise(row: Int64Array, innovation: int, parameters: MeteringParameters) -> Int64Array:
    """Correct each regressor by its share of the innovation's variance. The check meter's is the last.

    A meter's noise is in both its regressor and the residual, which would bias an honest meter's estimate by
    up to 0.005 standard deviations in every sample.
    """
    prior_ppm, noise_ppm = _get_deviations_ppm(parameters)
    squared_norm = max((prior_ppm << VALUE_BITS) // noise_ppm, 1) ** 2
    noise = clip_magnitude(innovation, MAX_NOISE) * prior_ppm // PPM
    corrections = (noise * row**2 + squared_norm // 2) // squared_norm
    corrections[-1] *= -1
    return row + corrections


def _project(covariance: Int64Array, row: Int64Array) -> tuple[Int64Array, int]:
    """Also return the innovation's variance."""
    projected: Int64Array = covariance @ row >> VALUE_BITS
    return projected, (1 << COVARIANCE_BITS) + max(int(row @ projected) >> VALUE_BITS, 0)


def predict_residual_wh(
    regression: Regression, energies_wh: list[int], parameters: MeteringParameters
) -> tuple[int, int]:
    """Return the mean and the standard deviation that the earlier samples imply."""
    row, noise_microwh = _normalise(energies_wh, parameters)
    _, variance = _project(unpack_array(regression.packed_covariance, len(row)), row)
    mean = int(row @ unpack_array(regression.packed_errors))
    return (
        (mean * noise_microwh >> 2 * VALUE_BITS) // PPM,
        (isqrt(variance) * noise_microwh >> COVARIANCE_BITS // 2) // PPM,
    )


def add_sample(
    regression: Regression, energies_wh: list[int], residual_wh: int, parameters: MeteringParameters
) -> Regression:
    row, noise_microwh = _normalise(energies_wh, parameters)
    observed = (residual_wh * PPM << VALUE_BITS) // noise_microwh

    errors = unpack_array(regression.packed_errors)
    covariance = unpack_array(regression.packed_covariance, len(row))
    innovation = clip_magnitude(observed - (int(row @ errors) >> VALUE_BITS), MAX_RESIDUAL)
    row = _remove_noise(row, innovation, parameters)
    projected, variance = _project(covariance, row)
    gain = (projected << COVARIANCE_BITS) // variance
    half = 1 << (COVARIANCE_BITS - 1)
    return Regression(
        pack_array(errors + ((gain * innovation + half) >> COVARIANCE_BITS)),
        pack_array(covariance - ((np.outer(gain, projected) + half) >> COVARIANCE_BITS)),
        regression.sample_count + 1,
        regression.chi_squared + (innovation * innovation << (COVARIANCE_BITS - VALUE_BITS)) // variance,
    )


def compute_scores(regression: Regression) -> list[int]:
    errors = unpack_array(regression.packed_errors)
    posterior = unpack_array(regression.packed_covariance, len(errors)).diagonal()
    # The floor keeps rounding errors from giving a score to a meter that has measured almost nothing.
    variances = np.maximum((1 << COVARIANCE_BITS) - posterior, 1 << (COVARIANCE_BITS - VALUE_BITS - 2))
    return [
        (error * error << (COVARIANCE_BITS - 2 * VALUE_BITS)) // variance
        for error, variance in zip(errors.tolist(), variances.tolist(), strict=True)
    ]


def get_chi_squared(regression: Regression) -> int:
    return regression.chi_squared >> VALUE_BITS
