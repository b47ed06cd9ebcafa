"""Converts between the district's currency and the ledger's unit of account.

Every price and amount on the ledger is in that unit, so one set of integer scales suits every currency.
"""

import math
from decimal import Decimal
from typing import Final, NamedTuple

import numpy as np

from gridquorum.protocol.encoding import decode_vector64
from gridquorum.protocol.units import PRICE_SCALE, FloatArray

MAX_EXPONENT: Final = 6
# A typical kWh costs between this and ten times this, in units of account.
MIN_TYPICAL_PRICE: Final = 0.06
# The default cap on billed prices is this multiple of the typical price.
PRICE_CAP_FACTOR: Final = 25
_MICROS_DIGIT_COUNT: Final = 6


class AccountUnit(NamedTuple):
    """10^exponent of the currency. A power of ten keeps every amount exact in decimal notation."""

    exponent: int = 0

    @classmethod
    def from_typical_price(cls, price_per_kwh: float) -> "AccountUnit":
        exponent = math.floor(math.log10(price_per_kwh) - math.log10(MIN_TYPICAL_PRICE))
        return cls(max(-MAX_EXPONENT, min(exponent, MAX_EXPONENT)))

    @property
    def value(self) -> float:
        return 10.0**self.exponent

    @property
    def digit_count(self) -> int:
        """The decimal places of an amount in the currency."""
        return _MICROS_DIGIT_COUNT - self.exponent

    @property
    def transfer_digit_count(self) -> int:
        """The decimal places that a bank transfers: cents, unless the currency's unit is itself about one."""
        return min(max(2 - self.exponent, 0), 2)

    def round_up_payment(self, micros: int) -> int:
        """Return the least amount that a bank can transfer and that covers `micros`."""
        step_micros: int = 10 ** (self.digit_count - self.transfer_digit_count)
        return -(-micros // step_micros) * step_micros

    def compute_price_cap(self, typical_price_per_kwh: float) -> int:
        """Return micros per kWh, within the parameter's range."""
        return min(max(round(PRICE_CAP_FACTOR * typical_price_per_kwh * 10**self.digit_count), 1000), 1 << 30)

    def format_micros(self, micros: int) -> str:
        return f"{Decimal(micros).scaleb(-self.digit_count):f}"

    def convert_prices(self, prices: bytes) -> FloatArray:
        """Return encoded ledger prices in the currency per kWh."""
        return decode_vector64(prices).astype(np.float64) * (self.value / PRICE_SCALE)
