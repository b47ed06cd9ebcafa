"""A device's table in a service's config. Its `type` selects the driver."""

from typing import Annotated, Final, Literal

from msgspec import Meta

from gridquorum.config.identifiers import is_host_valid
from gridquorum.equipment.register_map import Address, Point
from gridquorum.local_io.config import Port, Table

MODBUS_TCP_PORT: Final = 502

Seconds = Annotated[float, Meta(ge=0.1, le=60)]
BaudRate = Annotated[int, Meta(ge=300, le=1_000_000)]
Parity = Literal["none", "even", "odd"]


class LinkConfig(Table, frozen=True, kw_only=True):
    host: str | None = None
    port: Port | None = None
    serial_port: str | None = None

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


class Points(Table, frozen=True, kw_only=True):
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

    def get_points(self) -> dict[str, Point]:
        fields = {name: getattr(self, name) for name in self.__struct_fields__}
        return {name: value for name, value in fields.items() if isinstance(value, Point)}


class ModbusConfig(ModbusLinkConfig, frozen=True, kw_only=True, tag="modbus"):
    points: Points


class SunSpecConfig(ModbusLinkConfig, frozen=True, kw_only=True, tag="sunspec"):
    # Selects one of several meters behind one unit.
    model_address: Address | None = None


class P1Config(LinkConfig, frozen=True, kw_only=True, tag="p1"):
    baud_rate: BaudRate = 115_200
    # For a valid telegram. A DSMR 4 meter sends one every 10 s.
    timeout_s: Seconds = 25.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.host is not None and self.port is None:
            raise ValueError("`host` needs `port`, since P1 adapters have no standard one")

    @property
    def endpoint(self) -> str:
        return self.serial_port or f"{self.host} port {self.port}"


DeviceConfig = ModbusConfig | SunSpecConfig | P1Config
