"""A device's table in a service's config. Its `type` selects the driver."""

from typing import Annotated, Final, Literal

from msgspec import Meta

from gridquorum.config.identifiers import is_host_valid
from gridquorum.equipment.register_map import Address, Point, RegisterRange
from gridquorum.equipment.set_point_map import MAX_CONSTANT_COUNT, Constant, SetPointMap
from gridquorum.local_io.config import Port, Table

MODBUS_TCP_PORT: Final = 502
# A set-point is written this often within its revert timeout, so that one lost write does not end it.
WRITES_PER_TIMEOUT: Final = 3

Seconds = Annotated[float, Meta(ge=0.1, le=60)]
BaudRate = Annotated[int, Meta(ge=300, le=1_000_000)]
# Of a meter that counts its transformers' secondary values: the product of their ratios.
TransformerRatio = Annotated[float, Meta(ge=1, le=1_000_000)]
Parity = Literal["none", "even", "odd"]
RevertTimeout = Annotated[int, Meta(ge=1, le=900)]
Constants = Annotated[tuple[Constant, ...], Meta(max_length=MAX_CONSTANT_COUNT)]
RoleName = Literal["meter", "pv", "generator", "storage"]


class LinkConfig(Table, frozen=True, kw_only=True):
    host: str | None = None
    port: Port | None = None
    serial_port: str | None = None
    # By default the first one that the device reports.
    serial_number: str | None = None

    def __post_init__(self) -> None:
        if (self.host is None) == (self.serial_port is None):
            raise ValueError("set either `host` or `serial_port`")
        if self.host is not None and not is_host_valid(self.host):
            raise ValueError(f"`host` = {self.host!r} is not a host name or an IP address, without a port")
        if self.serial_port is not None:
            if not (self.serial_port.startswith("/") and self.serial_port.isprintable()):
                raise ValueError(f"`serial_port` = {self.serial_port!r} is not a path such as /dev/ttyUSB0")
            if self.port is not None:
                raise ValueError("`port` needs `host`")


class ModbusLinkConfig(LinkConfig, frozen=True, kw_only=True):
    # For a `host` that passes RTU frames to a serial line unchanged.
    rtu_over_tcp: bool = False
    # The defaults of the Modbus serial line specification.
    baud_rate: BaudRate = 19_200
    parity: Parity = "even"
    stop_bits: Literal[1, 2] = 1
    unit_id: Annotated[int, Meta(ge=0, le=255)] = 1
    period_s: Seconds = 1.0
    # For the connection, and for each response.
    timeout_s: Seconds = 3.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if (self.serial_port or self.rtu_over_tcp) and self.unit_id == 0:
            raise ValueError("`unit_id` = 0 is RTU's broadcast address, which no device answers")

    @property
    def endpoint(self) -> str:
        return self.serial_port or f"{self.host} port {self.port or MODBUS_TCP_PORT}"


class _PointTable(Table, frozen=True, kw_only=True):
    def get_points(self) -> dict[str, Point]:
        fields = {name: getattr(self, name) for name in self.__struct_fields__}
        return {name: value for name, value in fields.items() if isinstance(value, Point)}


class Points(_PointTable, frozen=True, kw_only=True):
    drawn_wh: Point | None = None
    supplied_wh: Point | None = None
    power_w: Point | None = None
    # Registers that the device lacks, which are always 0. A forgotten one must not be billed as 0.
    absent: frozenset[Literal["drawn_wh", "supplied_wh"]] = frozenset()

    def __post_init__(self) -> None:
        if not self.get_points():
            raise ValueError("map at least one of `drawn_wh`, `supplied_wh` and `power_w`")
        for name in sorted(self.absent & self.get_points().keys()):
            raise ValueError(f"`{name}` is both mapped and `absent`")


class StatePoints(_PointTable, frozen=True, kw_only=True):
    power_w: Point | None = None
    soc_percent: Point | None = None
    stored_wh: Point | None = None
    temperature_c: Point | None = None
    # Of a charging point's current session.
    delivered_wh: Point | None = None

    def __post_init__(self) -> None:
        if self.soc_percent and self.stored_wh:
            raise ValueError("map either `soc_percent` or `stored_wh`")


class ControlTable(Table, frozen=True, kw_only=True):
    set_point_w: Point
    # Either the register that takes the timeout, or the device's own timeout.
    revert_timeout_s: Point | None = None
    watchdog_s: RevertTimeout | None = None
    heartbeat: Point | None = None
    before: Constants = ()
    after: Constants = ()

    def __post_init__(self) -> None:
        if (self.revert_timeout_s is None) == (self.watchdog_s is None):
            raise ValueError(
                "a set-point must end when the agent is gone, so set either `revert_timeout_s`, the register "
                "that takes the timeout, or `watchdog_s`, the timeout that the device itself has"
            )
        addresses: set[int] = set()
        for point in self.get_set_point_map().list_points():
            if point.table != "holding":
                raise ValueError(f"the input register at {point.address} cannot be written")
            # A sequence of commands may use one register twice.
            if not isinstance(point, Constant) and not addresses.isdisjoint(point.addresses):
                raise ValueError(f"the register at {point.address} overlaps another one that is written")
            addresses.update(point.addresses)

    def get_set_point_map(self) -> SetPointMap:
        return SetPointMap(self.revert_timeout_s, self.before, [self.set_point_w], self.after, self.heartbeat)


class ModbusConfig(ModbusLinkConfig, frozen=True, kw_only=True, tag="modbus"):
    points: Points
    transformer_ratio: TransformerRatio = 1.0
    serial_registers: RegisterRange | None = None


class SunSpecConfig(ModbusLinkConfig, frozen=True, kw_only=True, tag="sunspec"):
    # Selects one of several devices behind one unit.
    model_address: Address | None = None
    transformer_ratio: TransformerRatio = 1.0


class _ControlledConfig(ModbusLinkConfig, frozen=True, kw_only=True):
    revert_timeout_s: RevertTimeout = 60
    # For a single register.
    write_function: Literal[6, 16] = 16
    # The largest mean difference between the power and the set-point. By default a share of the rating.
    tolerance_kw: Annotated[float, Meta(gt=0)] | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if (timeout_s := self.get_revert_timeout_s()) and WRITES_PER_TIMEOUT * self.period_s > timeout_s:
            raise ValueError(
                f"`period_s` = {self.period_s:g} exceeds a third of the revert timeout of {timeout_s} s"
            )

    def get_revert_timeout_s(self) -> int | None:
        """Return None if the device takes no set-points."""
        raise NotImplementedError


class ModbusEquipmentConfig(_ControlledConfig, frozen=True, kw_only=True, tag="modbus"):
    points: StatePoints = StatePoints()
    control: ControlTable | None = None
    serial_registers: RegisterRange | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if not (self.points.get_points() or self.control):
            raise ValueError("add `points` to read, or a `control` table to write")

    def get_revert_timeout_s(self) -> int | None:
        return (self.control.watchdog_s or self.revert_timeout_s) if self.control else None


class SunSpecEquipmentConfig(_ControlledConfig, frozen=True, kw_only=True, tag="sunspec"):
    model_address: Address | None = None
    read_only: bool = False

    def get_revert_timeout_s(self) -> int | None:
        return None if self.read_only else self.revert_timeout_s


class P1Config(LinkConfig, frozen=True, kw_only=True, tag="p1"):
    baud_rate: BaudRate = 115_200
    # For a valid telegram. A DSMR 4 meter sends one every 10 s.
    timeout_s: Seconds = 25.0
    transformer_ratio: TransformerRatio = 1.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.host is not None and self.port is None:
            raise ValueError("`host` needs `port`, since P1 adapters have no standard one")

    @property
    def endpoint(self) -> str:
        return self.serial_port or f"{self.host} port {self.port}"


DeviceConfig = ModbusConfig | SunSpecConfig | P1Config
# A device of a site's device file.
EquipmentConfig = ModbusEquipmentConfig | SunSpecEquipmentConfig
