"""Makes one energy register of a device continuous across its overflows and its false zeros."""

import math
from collections.abc import Sequence
from decimal import Decimal
from typing import Final

from msgspec.structs import replace

from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.registers import (
    MAX_GLITCH_MS,
    NARROW_REGISTER_MODULUS,
    ROUNDING_ALLOWANCE_WH,
    compute_step_wh,
    is_within_rating,
)

# A fall below this share of a counter's range is passed on as it is, and not taken for almost a whole turn.
MAX_FALL_FRACTION: Final = Decimal("0.001")


def add_overflows(counts_wh: Sequence[tuple[int, int]], reading: Reading) -> Reading:
    """`counts_wh` is a `restored_counts_wh`. A value that has its overflows stays, as does a failed read."""
    registers_wh = list(reading.registers_wh)
    for register, (saved_wh, overflows_wh) in enumerate(counts_wh):
        if overflows_wh and (value_wh := registers_wh[register]) < saved_wh and value_wh:
            # The two terms were rounded apart.
            registers_wh[register] += overflows_wh + (value_wh + overflows_wh == saved_wh - 1)
    return replace(reading, registers_wh=tuple(registers_wh))


class CounterTracker:
    """The count of overflows follows from the latest plausible value, so the signed chain is its state."""

    def __init__(
        self,
        rating_w: int,
        resolution_wh: int,
        max_age_ms: int,
        is_zero_a_code: bool,
        last_signed: tuple[float, int] | None = None,
    ) -> None:
        """`last_signed` is the monotonic time and the value of the register's latest reading."""
        self._rating_w, self._resolution_wh, self._max_age_ms = rating_w, resolution_wh, max_age_ms
        self._is_zero_a_code, self._reference = is_zero_a_code, last_signed
        # Since when every value has been one to which the reference cannot have advanced.
        self._implausible_ms: float | None = None
        # The arguments of the latest `convert_value`.
        self._latest: tuple[float, Decimal, Decimal | None] | None = None

    @property
    def reference(self) -> tuple[float, int] | None:
        """The monotonic time and the value of the latest plausible sample."""
        return self._reference

    @property
    def is_implausible(self) -> bool:
        return self._implausible_ms is not None

    def forget_reference(self) -> None:
        self._reference = self._implausible_ms = None

    def restore_count(self, saved: tuple[float, int]) -> int:
        """Return the energy of the overflows that `saved`, which is like `last_signed`, adds to the count."""
        if self._latest is None or self._reference is None or not (modulus_wh := self._latest[2]):
            return 0
        tracker = CounterTracker(
            self._rating_w, self._resolution_wh, self._max_age_ms, self._is_zero_a_code, saved
        )
        value_wh = tracker.convert_value(*self._latest) or 0
        if tracker.is_implausible or value_wh - self._reference[1] < modulus_wh / 2:
            return 0
        old_wh = round(self._latest[1]) if self.is_implausible else self._reference[1]
        self._reference, self._implausible_ms = tracker.reference, None
        return value_wh - old_wh

    def convert_value(self, time_ms: float, value_wh: Decimal, modulus_wh: Decimal | None) -> int | None:
        """Return the value to sign, or None for a 0 that may mean "not available".

        The device's counter overflows at `modulus_wh`, if that is known.
        """
        self._latest = time_ms, value_wh, modulus_wh
        if self._reference is not None:
            reference_ms, reference_wh = self._reference
            continued_wh, max_fall_wh = value_wh, Decimal(0)
            # The ledger itself follows an overflow at a multiple of 2^32 Wh.
            if modulus_wh and modulus_wh % NARROW_REGISTER_MODULUS:
                max_fall_wh = MAX_FALL_FRACTION * modulus_wh
                continued_wh += modulus_wh * max(
                    math.ceil((reference_wh - max_fall_wh - value_wh) / modulus_wh), 0
                )
            span_ms = round(max(time_ms - reference_ms, 0)) + self._max_age_ms
            step_wh = compute_step_wh(reference_wh, round(continued_wh), self._rating_w, span_ms)
            is_possible = is_within_rating(
                step_wh - self._resolution_wh - ROUNDING_ALLOWANCE_WH, self._rating_w, span_ms
            )
            is_code = self._is_zero_a_code and value_wh == 0 and reference_wh != 0
            if is_possible and step_wh >= -max_fall_wh and not is_code:
                value_wh = continued_wh
            else:
                self._implausible_ms = time_ms if self._implausible_ms is None else self._implausible_ms
                # A value that lasts longer is that of a reset or another meter, whose count starts anew.
                if time_ms - self._implausible_ms <= MAX_GLITCH_MS:
                    return None if is_code else round(value_wh)
        self._reference, self._implausible_ms = (time_ms, round(value_wh)), None
        return round(value_wh)
