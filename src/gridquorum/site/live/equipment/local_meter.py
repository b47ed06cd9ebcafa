"""The site's draw, from a meter whose power may have either sign."""

from decimal import Decimal
from typing import Final

from gridquorum.equipment.config import DeviceConfig, ModbusConfig, SunSpecConfig
from gridquorum.equipment.driver import DeviceError, Snapshot

MAX_VOTE_COUNT: Final = 16


def needs_sign_check(config: DeviceConfig | None) -> bool:
    """P1 standardizes the sign of `power_w`, and a map without both energy registers cannot verify it."""
    if isinstance(config, ModbusConfig):
        return config.points.drawn_wh is not None and config.points.supplied_wh is not None
    return isinstance(config, SunSpecConfig)


class LocalMeter:
    """Manufacturers disagree on the sign, and the wrong one would drive the site away from its limit.

    Each change of the energy registers votes for the sign that agrees with it, unless `power_w` has reversed
    since the previous change.
    """

    def __init__(self, is_sign_known: bool) -> None:
        """Unless `is_sign_known`, it has no power before the first vote."""
        self._vote_sum = MAX_VOTE_COUNT * is_sign_known
        self._net_wh: Decimal | None = None
        # The signs of `power_w` since the latest change of `_net_wh`.
        self._power_signs: set[Decimal] = set()
        self.draw_kw: float | None = None

    def add_snapshot(self, snapshot: Snapshot) -> None:
        if (power_w := snapshot.values.get("power_w")) is None:
            raise DeviceError("`power_w` is not available")
        drawn_wh, supplied_wh = snapshot.values.get("drawn_wh"), snapshot.values.get("supplied_wh")
        if drawn_wh is not None and supplied_wh is not None:
            previous_wh, self._net_wh = self._net_wh, drawn_wh - supplied_wh
            self._power_signs.add(power_sign := power_w.compare(0))
            if previous_wh is not None and (change_wh := self._net_wh - previous_wh):
                # The sum is 0 if `power_w` has had both signs.
                vote_sum = self._vote_sum + int(change_wh.compare(0) * sum(self._power_signs))
                self._vote_sum = min(max(vote_sum, -MAX_VOTE_COUNT), MAX_VOTE_COUNT)
                self._power_signs = {power_sign}
        sign = 1 if self._vote_sum > 0 else -1
        self.draw_kw = sign * float(power_w) / 1000 if self._vote_sum else None
