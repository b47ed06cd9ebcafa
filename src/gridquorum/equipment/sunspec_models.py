"""The register maps of SunSpec's models. An address is the offset from the model's ID register."""

from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

from gridquorum.equipment.config import RoleName
from gridquorum.equipment.register_map import Point
from gridquorum.equipment.set_point_map import Constant, SetPointMap

BASE_ADDRESSES: Final = (40_000, 0, 50_000)
MARKER: Final = [0x5375, 0x6E53]
END_MODEL_ID: Final = 0xFFFF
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

# The positive direction of `power_w` and of a set-point is output for a plant, and charging for a store.
_INTEGER_INVERTER: Final = {"power_w": Point(address=14, data_type="int16", scale_factor_address=15)}
_FLOAT_INVERTER: Final = {"power_w": Point(address=22, data_type="float32")}
_OUTPUTS: Final = {
    701: {"power_w": Point(address=10, data_type="int16", scale_factor_address=116)},
    **dict.fromkeys((101, 102, 103), _INTEGER_INVERTER),
    **dict.fromkeys((111, 112, 113), _FLOAT_INVERTER),
}
# SoC and ChaState.
_CHARGES: Final = {
    713: {"soc_percent": Point(address=4, data_type="uint16", scale_factor_address=8)},
    802: {"soc_percent": Point(address=11, data_type="uint16", scale_factor_address=56)},
    124: {"soc_percent": Point(address=8, data_type="uint16", scale_factor_address=22)},
}


class Control(NamedTuple):
    model_id: int
    registers: SetPointMap
    # If the set-point is a percentage: the power of 100%, by model ID. The first available one applies.
    ratings_w: Sequence[tuple[int, Point]] = ()


class Role(NamedTuple):
    """What a kind of device needs of SunSpec."""

    # The models that identify such a device, and their points. The first available value of a name applies.
    main_points: Mapping[int, Mapping[str, Point]]
    other_points: Mapping[int, Mapping[str, Point]] = {}
    # The first one whose revert timeout and scale factor the device implements applies.
    controls: Sequence[Control] = ()


def _create_constant(address: int, value: int) -> Constant:
    return Constant(address=address, data_type="uint16", value=value)


def _create_power_control(sign: int) -> Control:
    """WSetRvrtTms; WSetEnaRvrt = DISABLED and WSetMod = WATTS; WSet, positive for output; WSetEna."""
    set_point = Point(address=24, data_type="int32", scale=sign, scale_factor_address=55)
    timeout, modes = Point(address=31, data_type="uint32"), [_create_constant(30, 0), _create_constant(23, 1)]
    return Control(704, SetPointMap(timeout, modes, [set_point], [_create_constant(22, 1)]))


# WMax and WMaxRtg; WMax; WRtg.
_RATINGS: Final = (
    (702, Point(address=26, data_type="uint16", scale_factor_address=45)),
    (702, Point(address=2, data_type="uint16", scale_factor_address=45)),
    (121, Point(address=2, data_type="uint16", scale_factor_address=22)),
    (120, Point(address=3, data_type="uint16", scale_factor_address=4)),
)
# WMaxLimPctRvrtTms; WMaxLimPctEnaRvrt = DISABLED; WMaxLimPct; WMaxLimPctEna.
_DER_LIMIT: Final = SetPointMap(
    Point(address=18, data_type="uint32"),
    [_create_constant(17, 0)],
    [Point(address=15, data_type="uint16", scale_factor_address=54)],
    [_create_constant(14, 1)],
)
# WMaxLimPct_RvrtTms; WMaxLimPct; WMaxLim_Ena.
_IMMEDIATE_LIMIT: Final = SetPointMap(
    Point(address=7, data_type="uint16"),
    [],
    [Point(address=5, data_type="uint16", scale_factor_address=23)],
    [_create_constant(9, 1)],
)
# InOutWRte_RvrtTms; OutWRte and InWRte; StorCtl_Mod. The two rates limit the power from both sides, and a
# negative one forces the other direction.
_STORAGE_RATES: Final = SetPointMap(
    Point(address=15, data_type="uint16"),
    [],
    [
        Point(address=12, data_type="int16", scale=-1, scale_factor_address=25),
        Point(address=13, data_type="int16", scale_factor_address=25),
    ],
    [_create_constant(5, 3)],
)
# WChaMax.
_STORAGE_RATING: Final = (124, Point(address=2, data_type="uint16", scale_factor_address=18))

ROLES: Final[dict[RoleName, Role]] = {
    "meter": Role(POINTS_BY_MODEL_ID),
    "pv": Role(_OUTPUTS, {}, [Control(704, _DER_LIMIT, _RATINGS), Control(123, _IMMEDIATE_LIMIT, _RATINGS)]),
    "generator": Role(_OUTPUTS, {}, [_create_power_control(1)]),
    # The models 101 to 113 of a hybrid inverter include its solar output, so they are not a store's power.
    "storage": Role(
        _CHARGES,
        {701: {"power_w": _DER_MEASUREMENT["power_w"]}},
        [_create_power_control(-1), Control(124, _STORAGE_RATES, [_STORAGE_RATING])],
    ),
}
