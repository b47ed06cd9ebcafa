"""Reads the times and the meter values of a charger's messages."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, Final, NamedTuple

import msgspec

from gridquorum.config.times import Timestamp, convert_to_ms
from gridquorum.protocol.units import DAY_MS

# No queue is this old, but a clock that was never set is.
MAX_MESSAGE_AGE_MS: Final = 14 * DAY_MS
# In Wh or W. Anything above is an error code.
MAX_METER_VALUE: Final = 10**15
_ENERGY: Final = "Energy.Active.Import.Register"
_POWER: Final = "Power.Active.Import"
# A value without a unit is in Wh or W.
_FACTORS_BY_MEASURAND: Final = {
    _ENERGY: {None: 1, "wh": 1, "kwh": 1000},
    _POWER: {None: 1, "w": 1, "kw": 1000},
}
# In order of preference. A value without a location is the outlet's.
OUTLET_LOCATIONS: Final = ("Outlet", "Cable", "Body")
# A charger with an external meter has the building's connection there, and others their only meter.
ALL_LOCATIONS: Final = (*OUTLET_LOCATIONS, "Inlet")


class Sample(NamedTuple):
    time_ms: int
    register_wh: float | None
    power_kw: float | None


def read_time_ms(text: str | None, time_ms: int) -> int:
    """A time that is absent, malformed or impossible counts as that of the message's arrival, `time_ms`."""
    with suppress(msgspec.ValidationError, UnicodeError):
        if time_ms - MAX_MESSAGE_AGE_MS < (stated_ms := convert_to_ms(msgspec.convert(text, Timestamp))):
            return min(stated_ms, time_ms)
    return time_ms


def read_sample(meter_value: Mapping[str, Any], time_ms: int, locations: Sequence[str]) -> Sample:
    """A malformed value is skipped. Each quantity is that of the first of `locations` that has it."""
    items = meter_value.get("sampled_value")
    texts = [
        {key: str(value) for key, value in item.items() if value not in (None, "")}
        for item in (items if isinstance(items, list) else ())
        if isinstance(item, dict)
    ]
    register_wh, power_w = (_read_total(texts, item, locations) for item in (_ENERGY, _POWER))
    power_kw = None if power_w is None else power_w / 1000
    return Sample(read_time_ms(meter_value.get("timestamp"), time_ms), register_wh, power_kw)


def _read_total(items: Sequence[Mapping[str, str]], measurand: str, locations: Sequence[str]) -> float | None:
    """Return the value without a phase, or else the sum of the phases."""
    values_by_location: dict[str, dict[str, float]] = {}
    for item in items:
        factor = _FACTORS_BY_MEASURAND[measurand].get(item["unit"].lower() if "unit" in item else None)
        if item.get("measurand", _ENERGY) == measurand and factor:
            with suppress(ValueError):  # Signed data.
                if 0 <= (value := factor * float(item.get("value", ""))) < MAX_METER_VALUE:
                    values = values_by_location.setdefault(item.get("location", "Outlet"), {})
                    values.setdefault(item.get("phase", "").removesuffix("-N"), value)
    values = next(filter(None, map(values_by_location.get, locations)), {})
    phases = [values[phase] for phase in ("L1", "L2", "L3") if phase in values]
    return values.get("", sum(phases) if phases else None)
