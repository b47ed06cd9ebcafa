"""What a site remembers across a restart, apart from its forecast and queued readings."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.encoding import PowerVector, decode_power_vector
from gridquorum.protocol.units import HORIZON, Int64Array
from gridquorum.site.planner import rotate_profile
from gridquorum.site.specification import Sessions

FILE_NAME: Final = "devices.json"
_KIND: Final = "site state"


class Commitment(msgspec.Struct, frozen=True):
    """A verified row. It applies from `binding_interval` until a later one does."""

    height: int
    solve: int
    first_interval: int
    binding_interval: int
    power_w: PowerVector
    # If a correction binds from its own interval: by market, the power that achieves the row's mean.
    rest_power_w: tuple[int, ...] | None = None

    @property
    def end_interval(self) -> int:
        return self.first_interval + HORIZON

    def compute_power_w(self, first_interval: int) -> Int64Array:
        """Return the power that is due from `first_interval` on. Past the row's end it repeats daily."""
        power_w = rotate_profile(decode_power_vector(self.power_w), first_interval - self.first_interval)
        if self.rest_power_w is not None and first_interval == self.binding_interval:
            power_w[:, 0] = self.rest_power_w
        return power_w


class TimedControls(msgspec.Struct, frozen=True):
    controls_kw: dict[str, float]
    expiry_ms: int


class DeviceRecord(msgspec.Struct):
    type_name: str
    # At the point of the site record's `interval` when `elapsed_fraction` of it had passed.
    state: float | None = None
    elapsed_fraction: float = 0.0
    # By control, and by interval from the site record's on.
    planned_kw: list[list[float]] = []
    measured_ms: int = 0
    # The latest measurement that had a state, and its time.
    measured_state: tuple[float, int] | None = None
    is_in_service: bool = True
    # Out of service: the first interval for which plans count on the device again.
    return_interval: int | None = None
    # None while those of the device file apply.
    sessions: Sessions | None = None
    override: TimedControls | None = None
    # Set while a hard temperature limit is enforced.
    protection: TimedControls | None = None


class SiteRecord(msgspec.Struct):
    # Both are None until the site first plans.
    origin_interval: int | None = None
    interval: int | None = None
    commitments: list[Commitment] = []
    devices: dict[str, DeviceRecord] = {}
    # Of the specification for which the devices' plans were made.
    devices_digest: bytes = b""
    # Whether an input has changed so much since the latest solve that it should not wait for the next roll.
    needs_solve: bool = False

    def find_commitment(self, interval: int) -> Commitment | None:
        begun = [item for item in self.commitments if item.binding_interval <= interval]
        return begun[-1] if begun and interval < begun[-1].end_interval else None


def read_site_record(directory: Path) -> SiteRecord:
    return read_versioned_file(directory / FILE_NAME, _KIND).decode_content(SiteRecord)


def prepare_record_write(directory: Path, record: SiteRecord) -> Callable[[], None]:
    """Return a function that stores `record` as it is now."""
    return partial(replace_file, directory / FILE_NAME, encode_versioned_file(_KIND, record), PRIVATE_MODE)


def write_site_record(directory: Path, record: SiteRecord) -> None:
    prepare_record_write(directory, record)()
