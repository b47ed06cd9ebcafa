"""Warns when a site's meter is far from its schedule, which a forecast in the wrong unit causes."""

import asyncio
import logging
import random
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Final

from gridquorum.client import Reader, ReadError, Verifier
from gridquorum.config.times import format_time
from gridquorum.network import Clock
from gridquorum.protocol.bills import Bill
from gridquorum.protocol.units import INTERVAL_HOURS, INTERVAL_MS, MARKETS, MINUTE_MS
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.specification import SiteSpecification

TICK_S: Final = 1.0
# Of the connection's width. A smaller difference is noise, whatever its ratio.
MIN_DEVIATION_FRACTION: Final = 0.02
MAX_RATIO: Final = 2.0

_logger: Final = logging.getLogger(__name__)


class DeviationMonitor:
    """It reads the site's bills, since a meter may submit its readings without the agent."""

    def __init__(
        self, setup: SiteSetup, on_bill: Callable[[Bill], None], needs_bill: Callable[[], bool]
    ) -> None:
        """While `needs_bill` returns true, it reads every minute."""
        self._on_bill, self._needs_bill = on_bill, needs_bill
        # Of the latest bill.
        self.warnings: list[str] = []
        self._setup = setup

    async def run(self, verifier: Verifier, clock: Clock) -> None:
        # Sites spread their reads over the time between an interval's bill and the next roll.
        delay_ms, read_ms, billed_interval = random.randrange(3 * MINUTE_MS, INTERVAL_MS - MINUTE_MS), 0, 0
        while True:
            await asyncio.sleep(TICK_S)
            time_ms, period_ms = clock.get_time_ms(), MINUTE_MS if self._needs_bill() else INTERVAL_MS
            if (time_ms - delay_ms) // period_ms == (read_ms - delay_ms) // period_ms:
                continue
            read_ms = time_ms
            with closing(Reader(verifier, self._setup.key)) as reader, suppress(ReadError):
                own_bill = (await reader.read_own_bill()).value
                if own_bill is not None and (bill := own_bill[1]).interval > billed_interval:
                    billed_interval = bill.interval
                    self.warnings = describe_deviations(self._setup.specification, bill)
                    for warning in self.warnings:
                        _logger.warning("%s", warning)
                    self._on_bill(bill)


def describe_deviations(site: SiteSpecification, bill: Bill) -> list[str]:
    warnings = []
    for market, limits, scheduled_w, metered_wh in zip(
        MARKETS, site.limits, bill.scheduled_w, bill.metered_wh, strict=True
    ):
        metered_w = metered_wh / INTERVAL_HOURS
        ratio = metered_w / scheduled_w if scheduled_w else float("inf")
        is_small = abs(metered_w - scheduled_w) <= MIN_DEVIATION_FRACTION * (limits.upper_w - limits.lower_w)
        if is_small or 1 / MAX_RATIO < ratio < MAX_RATIO:
            continue
        hint = "check the forecast, and that the equipment follows its set-points"
        if abs(ratio * INTERVAL_HOURS - 1) < 0.25:
            hint = "if the forecast is in kWh per interval, declare that in the config's `forecast.units`"
        warnings.append(
            f"from {format_time(bill.interval * INTERVAL_MS)}, the meter shows {metered_w / 1000:,.0f} kW of "
            f"{market} against a schedule of {scheduled_w / 1000:,.0f} kW; {hint}"
        )
    return warnings
