"""Derives a session's power and energy from meter values, of which any single one may be wrong."""

import math
from typing import Final, NamedTuple

from gridquorum.chargers.samples import Sample
from gridquorum.protocol.units import HOUR_MS

# Many chargers state whole seconds, and some count whole kWh.
TIME_RESOLUTION_MS: Final = 1000
MAX_RESOLUTION_WH: Final = 1000
# The error that either resolution may add to a derived power, as a fraction of the limit.
MAX_ERROR_FRACTION: Final = 0.08
# A connector's `max_kw` may be below its true rating, but not by this factor.
MAX_POWER_PER_RATING: Final = 2.2
# A register contradicts the stated power if its mean exceeds that by this factor and this much.
CONTRADICTION_FACTOR: Final = 2.0
CONTRADICTION_KW: Final = 1.0


class Register(NamedTuple):
    time_ms: int
    energy_wh: float


class MeanPower(NamedTuple):
    """From `start_ms` to the time of its sample."""

    power_kw: float
    start_ms: int


class PowerMeter:
    def __init__(self) -> None:
        # The latest plausible one. It continues across a lasting jump of the charger's register.
        self.register: Register | None = None
        self._offset_wh, self._resolution_wh = 0.0, MAX_RESOLUTION_WH
        # The previous sample's register, if it was implausible.
        self._outlier: Register | None = None
        # The register from which the next power is derived, and the highest stated power since then.
        self._span_start: Register | None = None
        self._max_stated_kw, self._is_stated_power_wrong = 0.0, False

    def add_sample(self, sample: Sample, max_kw: float, limit_kw: float) -> MeanPower | None:
        """Return the power that it shows, if any. `limit_kw` must be positive, and sets the precision."""
        self._max_stated_kw = max(self._max_stated_kw, sample.power_kw or 0.0)
        derived = None
        if sample.register_wh is not None and (register := self._check_register(sample, max_kw)):
            derived = self._derive_power(register, sample.power_kw, limit_kw)
        if sample.power_kw is None or self._is_stated_power_wrong:
            return derived
        return MeanPower(sample.power_kw, sample.time_ms)

    def _check_register(self, sample: Sample, max_kw: float) -> Register | None:
        """Return None for one that is late or implausible. Two that agree with each other are a new count."""
        register = Register(sample.time_ms, (sample.register_wh or 0.0) + self._offset_wh)
        if self.register is not None:
            if register.time_ms < self.register.time_ms:
                return None
            if not _is_step_plausible(self.register, register, max_kw):
                if self._outlier is None or not _is_step_plausible(self._outlier, register, max_kw):
                    self._outlier = register
                    return None
                jump_wh = self._outlier.energy_wh - self.register.energy_wh
                self._offset_wh -= jump_wh
                self._span_start = Register(self._outlier.time_ms, self.register.energy_wh)
                register = Register(register.time_ms, register.energy_wh - jump_wh)
        self._resolution_wh = math.gcd(self._resolution_wh, round(sample.register_wh or 0.0))
        self.register, self._outlier = register, None
        return register

    def _derive_power(self, register: Register, stated_kw: float | None, limit_kw: float) -> MeanPower | None:
        if (first := self._span_start) is None:
            self._span_start = register
            return None
        span_ms, energy_wh = register.time_ms - first.time_ms, register.energy_wh - first.energy_wh
        lowest_kw = _compute_power_kw(energy_wh - self._resolution_wh, span_ms + TIME_RESOLUTION_MS)
        is_contradicted = lowest_kw > CONTRADICTION_FACTOR * self._max_stated_kw + CONTRADICTION_KW
        self._is_stated_power_wrong |= is_contradicted
        if MAX_ERROR_FRACTION * span_ms < TIME_RESOLUTION_MS or (
            _compute_power_kw(self._resolution_wh, span_ms) > MAX_ERROR_FRACTION * limit_kw
        ):
            return None
        if self._max_stated_kw > CONTRADICTION_KW:
            self._is_stated_power_wrong = is_contradicted
        self._span_start, self._max_stated_kw = register, stated_kw or 0.0
        return MeanPower(_compute_power_kw(energy_wh, span_ms), first.time_ms)


def _compute_power_kw(energy_wh: float, span_ms: int) -> float:
    return energy_wh / 1000 * HOUR_MS / span_ms


def _is_step_plausible(first: Register, second: Register, max_kw: float) -> bool:
    energy_wh, span_ms = second.energy_wh - first.energy_wh, max(second.time_ms - first.time_ms, 0)
    lowest_kw = _compute_power_kw(energy_wh - MAX_RESOLUTION_WH, span_ms + TIME_RESOLUTION_MS)
    return energy_wh >= 0 and lowest_kw <= MAX_POWER_PER_RATING * max_kw
