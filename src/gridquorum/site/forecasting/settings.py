"""The `[forecast]` table of a site's config."""

from typing import Annotated, ClassVar, Final, Literal

from msgspec import Meta, field

from gridquorum.local_io.config import Table
from gridquorum.site.inputs.profile_format import ProfileFormat
from gridquorum.site.specification import MAX_DEVICE_COUNT, Name, Number, Positive

# The column that a price document fills.
DAY_AHEAD_COLUMN: Final = "day_ahead_price"


class PriceTerms(Table, frozen=True, kw_only=True):
    """A supplier's price is `factor * (day-ahead price + adder_per_kwh)`."""

    adder_per_kwh: Number = 0.0
    # For a tax or an exchange rate.
    factor: Positive = 1.0


class SolarArray(Table, frozen=True, kw_only=True):
    latitude_deg: Annotated[float, Meta(ge=-90, le=90)]
    longitude_deg: Annotated[float, Meta(ge=-180, le=180)]
    tilt_deg: Annotated[float, Meta(ge=0, le=90)]
    # Clockwise from north.
    azimuth_deg: Annotated[float, Meta(ge=0, le=360)]
    # The column of the global horizontal irradiance, in W/m2.
    irradiance: Name = "ghi"
    # The air's temperature, or its column.
    ambient_c: Annotated[float, Meta(ge=-60, le=60)] | Name = 15.0
    loss_fraction: Annotated[float, Meta(ge=0, lt=1)] = 0.14
    # Of the files that have `irradiance`, instead of `forecast.time_marks`.
    time_marks: Literal["start", "end"] | None = None

    @property
    def source_names(self) -> set[str]:
        return {name for name in (self.irradiance, self.ambient_c) if isinstance(name, str)}


class ForecastSettings(ProfileFormat, frozen=True, kw_only=True):
    is_shared: ClassVar[bool] = True
    # Both are by the name of the column that they derive.
    prices: Annotated[dict[Name, PriceTerms], Meta(max_length=2 * MAX_DEVICE_COUNT)] = field(
        default_factory=dict
    )
    solar: Annotated[dict[Name, SolarArray], Meta(max_length=MAX_DEVICE_COUNT)] = field(default_factory=dict)

    @property
    def sources_by_name(self) -> dict[str, set[str]]:
        """The columns from which each derived one follows."""
        sources = {name: {DAY_AHEAD_COLUMN} for name in self.prices}
        return sources | {name: array.source_names for name, array in self.solar.items()}
