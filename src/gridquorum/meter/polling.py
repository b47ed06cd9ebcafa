"""Turns the snapshots of a meter's devices, one for each market, into samples of its four registers."""

import itertools
from collections.abc import Mapping, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Final

from gridquorum.equipment.config import DeviceConfig, ModbusConfig, SunSpecConfig
from gridquorum.equipment.driver import DeviceError, Snapshot
from gridquorum.equipment.identity_pins import IdentityPins
from gridquorum.meter.counters import CounterTracker
from gridquorum.meter.offsets import LastSample
from gridquorum.meter.sample_gate import SampleHandler
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.registers import NOT_AVAILABLE_WH
from gridquorum.protocol.units import MARKETS

MAX_REGISTER_WH: Final = 1 << 53
POINT_NAMES: Final = ("drawn_wh", "supplied_wh")


def check_devices(source: str, configs: Mapping[str, DeviceConfig], card: MeterCard | None = None) -> None:
    """Refuse a config by which a register would be 0 only because it was forgotten."""
    for market, config in configs.items():
        if isinstance(config, ModbusConfig):
            for name in sorted({*POINT_NAMES} - config.points.get_points().keys() - config.points.absent):
                raise InputError(
                    f'{source}: [{market}.points] needs `{name}`, or `absent = ["{name}"]` if there is none'
                )
    # A card without a serial stands in for an unknown one.
    if card and card.serial:
        for market, rating_w in zip(MARKETS, card.rating_w, strict=True):
            if bool(rating_w) != (market in configs):
                advice = f"add [{market}]" if rating_w else f"remove [{market}], or make the card again"
                raise InputError(
                    f"{source}: the meter's card rates {market} at {rating_w / 1000:,g} kW; {advice}"
                )


def load_pins(
    chain_base_path: Path, configs: Mapping[str, DeviceConfig], is_read_only: bool = False
) -> IdentityPins:
    return IdentityPins(
        chain_base_path.with_name(f"{chain_base_path.name}.serial-numbers"), configs, is_read_only
    )


def extract_registers_wh(snapshot: Snapshot) -> list[Decimal]:
    registers_wh = []
    for name in POINT_NAMES:
        value_wh = snapshot.values[name]
        if value_wh is None or round(value_wh) == NOT_AVAILABLE_WH:
            raise DeviceError(f"`{name}` is not available")
        if not 0 <= value_wh <= MAX_REGISTER_WH:
            raise DeviceError(f"`{name}` is {value_wh:.6g}, outside 0 to 2^53")
        registers_wh.append(value_wh)
    return registers_wh


class SampleAssembler:
    """Each snapshot of the first device makes a sample, if the other's latest values are not stale."""

    def __init__(
        self,
        configs: Mapping[str, DeviceConfig],
        card: MeterCard,
        clock: Clock,
        add_sample: SampleHandler,
        last_signed: LastSample | None = None,
    ) -> None:
        self._counters: dict[tuple[str, str], CounterTracker] = {}
        for index, (market, name) in enumerate(itertools.product(MARKETS, POINT_NAMES)):
            reference = last_signed and (
                clock.get_monotonic_ms() - (clock.get_time_ms() - last_signed[0]),
                last_signed[1][index],
            )
            self._counters[market, name] = CounterTracker(
                card.rating_w[index // 2],
                card.resolutions_wh[index],
                card.max_sample_ages_ms[index],
                isinstance(configs.get(market), SunSpecConfig),
                reference,
            )
        self._clock, self._add_sample = clock, add_sample
        self._first_market = next(iter(configs))
        # By market: the registers, and the monotonic time until which they may be signed.
        self._latest = {
            market: ([0, 0], -float("inf") if market in configs else float("inf")) for market in MARKETS
        }
        self._max_ages_ms: dict[str, float] = {}
        for index, market in enumerate(MARKETS):
            if config := configs.get(market):
                poll_ms = 1000 * (config.timeout_s + getattr(config, "period_s", 0))
                self._max_ages_ms[market] = max(
                    poll_ms, min(card.max_sample_ages_ms[2 * index : 2 * index + 2])
                )

    @property
    def has_snapshots(self) -> bool:
        """Whether every device has answered since the start."""
        return all(end_ms > -float("inf") for _, end_ms in self._latest.values())

    def get_reference(self) -> tuple[int, tuple[int, ...]]:
        """Return the registers' latest plausible values, and the time of the oldest."""
        references = [counter.reference for counter in self._counters.values()]
        polled_ms = [
            item[0]
            for (market, _), item in zip(self._counters, references, strict=True)
            if item and market in self._max_ages_ms
        ]
        age_ms = self._clock.get_monotonic_ms() - min(polled_ms, default=self._clock.get_monotonic_ms())
        return self._clock.get_time_ms() - round(age_ms), tuple(item[1] if item else 0 for item in references)

    def restore_counts(self, time_ms: int, registers_wh: Sequence[int]) -> tuple[int, ...]:
        """Return by register the energy of the overflows that this saved reading has restored."""
        saved_ms = self._clock.get_monotonic_ms() - (self._clock.get_time_ms() - time_ms)
        pairs = zip(self._counters.values(), registers_wh, strict=True)
        return tuple(counter.restore_count((saved_ms, value_wh)) for counter, value_wh in pairs)

    def find_fall_origin_ms(self) -> int | None:
        """Return the time of `get_reference` while a register's value cannot follow it."""
        is_implausible = any(counter.is_implausible for counter in self._counters.values())
        return self.get_reference()[0] if is_implausible else None

    def forget_registers(self) -> None:
        for counter in self._counters.values():
            counter.forget_reference()

    def add_snapshot(self, market: str, snapshot: Snapshot) -> None:
        now_ms, registers_wh = self._clock.get_monotonic_ms(), []
        for name, raw_wh in zip(POINT_NAMES, extract_registers_wh(snapshot), strict=True):
            value_wh = self._counters[market, name].convert_value(now_ms, raw_wh, snapshot.moduli.get(name))
            if value_wh is None:
                raise DeviceError(f"`{name}` is not available")
            registers_wh.append(value_wh)
        self._latest[market] = registers_wh, now_ms + self._max_ages_ms[market]
        if market == self._first_market and all(now_ms <= end_ms for _, end_ms in self._latest.values()):
            self._add_sample(
                None, [value_wh for values_wh, _ in self._latest.values() for value_wh in values_wh]
            )
