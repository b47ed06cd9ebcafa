"""What a user may declare about a profile file whose own header does not say it."""

import re
import unicodedata
from typing import Annotated, ClassVar, Final, Literal

import msgspec

from gridquorum.site.inputs.profile_units import Unit
from gridquorum.site.specification import Name, Number

DateOrder = Literal["day_first", "month_first"]

MAX_MISSING_VALUE_COUNT: Final = 16


def normalize_name(name: str) -> str:
    """Column names match without regard to letter case and spacing."""
    return re.sub(r"[\s_]+", "_", unicodedata.normalize("NFKC", name).strip().casefold())


class ProfileFormat(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # Whether it serves the files of several senders, so that what a file states about itself comes first.
    is_shared: ClassVar[bool] = False
    time_column: Name | None = None
    time_marks: Literal["start", "end"] | None = None
    date_order: DateOrder | None = None
    # Of the times that have no offset.
    timezone: Name | None = None
    # By column name.
    units: dict[str, Unit] = {}
    # Numbers that stand for an unknown value.
    missing_values: Annotated[tuple[Number, ...], msgspec.Meta(max_length=MAX_MISSING_VALUE_COUNT)] = ()

    def get_unit(self, header_name: str) -> Unit | None:
        """Return the column's declared unit."""
        key = normalize_name(header_name)
        units = (unit for name, unit in self.units.items() if normalize_name(name) == key)
        return self.units.get(header_name) or next(units, None)


class ProfileSource(ProfileFormat, frozen=True, kw_only=True):
    path: str
