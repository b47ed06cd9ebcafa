"""Which physical meter has measured a site or a feeder at which time.

An *installation* begins with a founding, a join, an exchange or a rebase, and ends with the next exchange or
rebase, or with a departure. Its records may state its registers at both ends. The energy of all its days then
sums to their difference, whatever its readings and its clock did. Its index never changes.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import astuple, replace

from gridquorum.market.core.arrays import Mask
from gridquorum.protocol.encoding import MAX_COUNTER, PublicKey, Record
from gridquorum.protocol.registers import MAX_SAMPLE_AGE_MS, limit_resolution_wh
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

NO_INDEX: Final = -1
KEY_SIZE: Final = 32
UNKNOWN_REGISTER_WH: Final = -1
NEVER_MS: Final = MAX_COUNTER
_REGISTER_SHAPE: Final = (MARKET_COUNT, 2)

RecordT = TypeVar("RecordT", bound=Record)


class NewMeter(NamedTuple):
    """A site's meter has `site`, and a check meter `feeder`. The later sequences are by register."""

    site: int | None
    feeder: int | None
    start_ms: int
    rating_w: Sequence[int]
    resolutions_wh: Sequence[int] = (1, 1, 1, 1)
    max_sample_ages_ms: Sequence[int] = (1000, 1000, 1000, 1000)
    opening_registers_wh: Sequence[int] | None = None
    # The one that signs its readings.
    key: PublicKey = bytes(KEY_SIZE)


class Installations(Record, frozen=True):
    """Arrays are by installation, then by market, and then by register: drawn and supplied."""

    # One of the two is NO_INDEX.
    sites: Int64Array
    feeders: Int64Array
    starts_ms: Int64Array
    ends_ms: Int64Array
    ratings_w: Int64Array
    resolutions_wh: Int64Array
    # By market: the greater of its two registers'.
    max_sample_ages_ms: Int64Array
    opening_registers_wh: Int64Array
    closing_registers_wh: Int64Array
    # Each in little-endian words.
    keys: Int64Array
    # What pages subtract from its registers: the opening ones, or else those of its first stored reading.
    page_bases_wh: Int64Array

    def get_key(self, installation: int) -> PublicKey:
        return bytes(self.keys[installation].astype("<i8"))

    def get_meters(self, site_count: int) -> Int64Array:
        """Return the meter indexes in a district of `site_count` sites, whose check meters follow them."""
        return np.where(self.sites == NO_INDEX, site_count + self.feeders, self.sites)

    def find_joined_sites(self, site_count: int, time_ms: int) -> Mask:
        """Return by site whether the installation with which it has joined lasts beyond `time_ms`."""
        rows = np.flatnonzero((self.sites != NO_INDEX) & (self.sites < site_count))
        sites, first_ms = self.sites[rows], np.full(site_count, NEVER_MS)
        np.minimum.at(first_ms, sites, self.starts_ms[rows])
        is_first = (self.starts_ms[rows] == first_ms[sites]) & (self.ends_ms[rows] > time_ms)
        # Installation 0 is a founder's.
        return np.asarray(np.isin(np.arange(site_count), sites[is_first]) & (first_ms > self.starts_ms[0]))


class Anchors(Record, frozen=True):
    """By installation and market: the last valid reading of the final days, and what they billed since."""

    # Without such a reading, the installation's start and its opening registers.
    times_ms: Int64Array
    registers_wh: Int64Array
    offsets_wh: Int64Array
    # Net energy since `times_ms`, and the part of it that repairs and substitutions have added.
    billed_wh: Int64Array
    adjusted_wh: Int64Array
    # Whether `billed_wh` is an estimate, which the next valid reading corrects as late energy.
    is_estimated: Mask
    # Of the intervals of that estimate.
    price_sums: Int64Array
    price_counts: Int64Array


def decode_keys(keys: Sequence[bytes]) -> Int64Array:
    return np.frombuffer(b"".join(keys), "<i8").astype(np.int64).reshape(len(keys), KEY_SIZE // 8)


def create_installations(meters: Sequence[NewMeter]) -> tuple[Installations, Anchors]:
    def stack_values(values: Sequence[object], *shape: int) -> Int64Array:
        return np.array(values, np.int64).reshape(len(meters), *shape)

    resolutions_wh = [
        [
            limit_resolution_wh(value, item.rating_w[index // 2])
            for index, value in enumerate(item.resolutions_wh)
        ]
        for item in meters
    ]
    ages_ms = stack_values([item.max_sample_ages_ms for item in meters], *_REGISTER_SHAPE).max(2)
    if (ages_ms > MAX_SAMPLE_AGE_MS).any():
        raise ValueError(f"`max_sample_ages_ms` has {ages_ms.max()}, which exceeds {MAX_SAMPLE_AGE_MS}")
    unknown_wh = np.full((len(meters), *_REGISTER_SHAPE), UNKNOWN_REGISTER_WH)
    opening_wh = [item.opening_registers_wh or unknown_wh[0].ravel() for item in meters]
    starts_ms, zeros = stack_values([item.start_ms for item in meters]), 0 * ages_ms
    installations = Installations(
        stack_values([NO_INDEX if item.site is None else item.site for item in meters]),
        stack_values([NO_INDEX if item.feeder is None else item.feeder for item in meters]),
        starts_ms,
        np.full_like(starts_ms, NEVER_MS),
        stack_values([item.rating_w for item in meters], MARKET_COUNT),
        stack_values(resolutions_wh, *_REGISTER_SHAPE),
        ages_ms,
        stack_values(opening_wh, *_REGISTER_SHAPE),
        unknown_wh,
        decode_keys([item.key for item in meters]),
        stack_values(opening_wh, *_REGISTER_SHAPE),
    )
    opening = starts_ms[:, None] + zeros, installations.opening_registers_wh, 0 * unknown_wh
    return installations, Anchors(*opening, zeros, zeros, zeros > 0, zeros, zeros)


def end_installation(
    installations: Installations, index: int, end_ms: int, closing_registers_wh: Sequence[int] | None
) -> Installations:
    """Without `closing_registers_wh`, the time after its last reading stays estimated."""
    if end_ms < (start_ms := installations.starts_ms[index]):
        raise ValueError(f"`end_ms` = {end_ms} precedes the start of installation {index} at {start_ms}")
    ends_ms, closing_wh = installations.ends_ms.copy(), installations.closing_registers_wh.copy()
    ends_ms[index] = end_ms
    if closing_registers_wh is not None:
        closing_wh[index] = np.reshape(closing_registers_wh, _REGISTER_SHAPE)
    return replace(installations, ends_ms=ends_ms, closing_registers_wh=closing_wh)


def select_rows(record: RecordT, rows: Int64Array) -> RecordT:
    """`record` is Installations or Anchors, as in the next two functions."""
    return type(record)(*(column[rows] for column in astuple(record)))


def append_rows(record: RecordT, added: RecordT) -> RecordT:
    return type(record)(*map(np.concatenate, zip(astuple(record), astuple(added), strict=True)))


def update_rows(record: RecordT, rows: Int64Array, values: RecordT) -> RecordT:
    columns = [column.copy() for column in astuple(record)]
    for column, new_values in zip(columns, astuple(values), strict=True):
        column[rows] = new_values
    return type(record)(*columns)
