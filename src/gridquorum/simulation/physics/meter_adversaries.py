"""Ways to tamper with a simulated meter. Each applies to a site's meter or to a feeder's check meter."""

from dataclasses import dataclass

from gridquorum.protocol.keys import SigningKey


class MeterAdversary:
    """The base class changes nothing."""

    def get_gain(self) -> float:
        """Return the factor between the true energy and the registers' advance."""
        return 1.0

    def choose_key(self, meter_key: SigningKey) -> SigningKey:
        return meter_key


@dataclass(frozen=True, eq=False)
class ScaledMeter(MeterAdversary):
    """Validly signs `factor` times the true energy."""

    factor: float

    def get_gain(self) -> float:
        return self.factor


class ReversedMeter(MeterAdversary):
    """Its registers run backwards."""

    def get_gain(self) -> float:
        return -1.0


@dataclass(frozen=True, eq=False)
class ForgedMeter(MeterAdversary):
    """The site suppresses its meter's readings, and signs readings with its own key."""

    site_key: SigningKey

    def choose_key(self, meter_key: SigningKey) -> SigningKey:
        return self.site_key
