"""The register maps of SunSpec's models. An address is the offset from the model's ID register."""

from typing import Final

from gridquorum.equipment.register_map import Point

COMMON_MODEL_ID: Final = 1
COMMON_TEXT_OFFSETS: Final = {
    "manufacturer": range(2, 18),
    "model": range(18, 34),
    "version": range(42, 50),
    "serial_number": range(50, 66),
}

# TotWhImp, TotWhExp and W.
_INTEGER_METER: Final = {
    "drawn_wh": Point(address=46, data_type="uint32", scale_factor_address=54),
    "supplied_wh": Point(address=38, data_type="uint32", scale_factor_address=54),
    "power_w": Point(address=18, data_type="int16", scale_factor_address=22),
}
_FLOAT_METER: Final = {
    "drawn_wh": Point(address=68, data_type="float32"),
    "supplied_wh": Point(address=60, data_type="float32"),
    "power_w": Point(address=28, data_type="float32"),
}
# TotWhAbs, TotWhInj and W, which is positive for generation.
_DER_MEASUREMENT: Final = {
    "drawn_wh": Point(address=23, data_type="uint64", scale_factor_address=120),
    "supplied_wh": Point(address=19, data_type="uint64", scale_factor_address=120),
    "power_w": Point(address=10, data_type="int16", scale=-1, scale_factor_address=116),
}

POINTS_BY_MODEL_ID: Final = {
    **dict.fromkeys((201, 202, 203, 204), _INTEGER_METER),
    **dict.fromkeys((211, 212, 213, 214), _FLOAT_METER),
    701: _DER_MEASUREMENT,
}
