"""The site's draw, from a meter whose power may have either sign."""

from decimal import Decimal
from typing import Final

from gridquorum.equipment.config import DeviceConfig, ModbusConfig, P1Config
from gridquorum.equipment.driver import DeviceError, Snapshot

MAX_VOTE_COUNT: Final = 16
MAX_RESPONSE_VOTE_COUNT: Final = 3
# Of a step's expected effect. A response that differs more from its size says nothing of the sign.
RESPONSE_TOLERANCE_FRACTION: Final = 0.5


class LocalMeter:
    """Manufacturers disagree on the sign, and the wrong one would drive the site away from its limit.

    Each rise of the energy registers votes for the sign that agrees with it, unless `power_w` has reversed
    since the previous change. The meter's response to each of the limiter's steps then votes on the result,
    since a map may lack those registers, and a meter may be installed in the opposite direction.
    """

    def __init__(self, config: DeviceConfig | None) -> None:
        """With both energy registers it has no power before their first vote, unless P1 fixes the sign."""
        lacks_register = isinstance(config, ModbusConfig) and None in (
            config.points.drawn_wh,
            config.points.supplied_wh,
        )
        self._vote_sum = MAX_VOTE_COUNT * (lacks_register or isinstance(config, P1Config))
        # It is never 0, so that the next step can always test the sign.
        self._response_vote_sum = 1 if lacks_register else MAX_RESPONSE_VOTE_COUNT
        self._registers_wh: tuple[Decimal, Decimal] | None = None
        # The signs of `power_w` since the latest change of `_registers_wh`.
        self._power_signs: set[Decimal] = set()
        self._power_kw = 0.0
        # The draw before the latest step, and the change that it should cause.
        self._test_kw: tuple[float, float] | None = None
        self._is_just_reversed = False

    @property
    def draw_kw(self) -> float | None:
        return self._get_draw_kw() if self._vote_sum else None

    @property
    def is_sign_confirmed(self) -> bool:
        return abs(self._response_vote_sum) > 1

    @property
    def is_reversed(self) -> bool:
        """Whether the responses have overruled the map and the registers."""
        return self._response_vote_sum < 0

    def discard_reversal(self) -> None:
        self._response_vote_sum, self._is_just_reversed = 1, False

    def add_snapshot(self, snapshot: Snapshot) -> None:
        if (power_w := snapshot.values.get("power_w")) is None:
            raise DeviceError("`power_w` is not available")
        self._power_kw = float(power_w) / 1000
        drawn_wh, supplied_wh = snapshot.values.get("drawn_wh"), snapshot.values.get("supplied_wh")
        if drawn_wh is None or supplied_wh is None:
            return
        previous_wh, self._registers_wh = self._registers_wh, (drawn_wh, supplied_wh)
        self._power_signs.add(power_sign := power_w.compare(0))
        if previous_wh is not None and previous_wh != self._registers_wh:
            draw_wh, supply_wh = drawn_wh - previous_wh[0], supplied_wh - previous_wh[1]
            # A register that falls has been reset, or counts downwards.
            if min(draw_wh, supply_wh) >= 0:
                # The sum is 0 if `power_w` has had both signs.
                vote_sum = self._vote_sum + int(draw_wh.compare(supply_wh) * sum(self._power_signs))
                self._vote_sum = min(max(vote_sum, -MAX_VOTE_COUNT), MAX_VOTE_COUNT)
            self._power_signs = {power_sign}

    def expect_change(self, change_kw: float) -> None:
        self._test_kw = self._get_draw_kw(), change_kw

    def check_response(self) -> float:
        """Call once the devices have responded to the latest step. Return the draw with the new sign.

        A ramp of the load can mimic a reversal, so that lasts only if the next step confirms it.
        """
        old_sum, is_tested = self._response_vote_sum, False
        if self._test_kw is not None:
            (old_kw, change_kw), self._test_kw = self._test_kw, None
            ratio = (self._get_draw_kw() - old_kw) / change_kw
            if abs(abs(ratio) - 1) <= RESPONSE_TOLERANCE_FRACTION:
                vote, is_tested = 1 if ratio * self._response_vote_sum > 0 else -1, True
                vote_sum = self._response_vote_sum + vote or vote
                self._response_vote_sum = min(
                    max(vote_sum, -MAX_RESPONSE_VOTE_COUNT), MAX_RESPONSE_VOTE_COUNT
                )
        if self._is_just_reversed and not is_tested:
            self._response_vote_sum = -old_sum
        self._is_just_reversed = is_tested and old_sum > 0 > self._response_vote_sum
        return self._get_draw_kw()

    def _get_draw_kw(self) -> float:
        return self._power_kw if self._vote_sum * self._response_vote_sum > 0 else -self._power_kw
