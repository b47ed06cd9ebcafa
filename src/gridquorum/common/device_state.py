"""What a device carries from plan to plan. A simulation's validators decode it, and load no site code."""

import msgspec


class RunState(msgspec.Struct, frozen=True):
    """The state of a switchable device in one interval."""

    is_on: bool
    # How many whole intervals it had been so at that interval's start. It is -1 after a switch within the
    # interval, since minimum times then count from its end.
    age: int
    # In the interval before, or 0 after a stop. None if it is unknown, so that no ramp applies.
    output_kw: float | None
    # Whether the device has followed a set-point of the interval, which `is_on` then reflects.
    has_begun: bool = False


class RampProgress(msgspec.Struct, frozen=True):
    """The output that a generator's ramp has reached when `fraction` of `interval` remains."""

    interval: int
    fraction: float
    output_kw: float


State = float | RunState | None
"""A float is stored kWh, degrees Celsius, the last output in kW or a window's delivered kWh."""
