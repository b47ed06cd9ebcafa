"""A site's equipment tables against its device file."""

import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.site.live.equipment.drivers import SiteEquipment
from tests.deployment.founders import SITE_CONFIG

DEVICES = """
id = "site"
electricity = { max_draw_kw = 100, max_supply_kw = 100 }
[[devices]]
name = "roof"
type = "pv"
profile = 1.0
peak_kw = 50
[[devices]]
name = "battery"
type = "storage"
market = "electricity"
capacity_kwh = 200
initial_kwh = 100
max_kw = 50
"""
SUNSPEC = 'type = "sunspec"\nhost = "127.0.0.1"\n'
HYBRID = f"[equipment.roof]\n{SUNSPEC}[equipment.battery]\n{SUNSPEC}"
MAP = """
[equipment.{name}]
type = "modbus"
host = "127.0.0.1"
control = {{ watchdog_s = 60, set_point_w = {{ address = 0, data_type = "{data_type}", scale = {scale} }} }}
"""


def create_drivers(directory, tables):
    (directory / "devices.toml").write_text(DEVICES)
    (directory / "site.toml").write_text(SITE_CONFIG + tables)
    return SiteEquipment.from_file(directory / "site.toml").create_drivers()


@pytest.mark.parametrize(
    ("tables", "message"),
    [
        (HYBRID, "hybrid inverter"),
        (MAP.format(name="battery", data_type="int16", scale=1), "at most 32.766 kW"),
        (MAP.format(name="battery", data_type="int16", scale=-1), "at most 32.766 kW"),
        (MAP.format(name="roof", data_type="uint32", scale=-1), "at most 0 kW"),
    ],
)
def test_table_that_cannot_control_its_device_is_refused(tmp_path, tables, message):
    with pytest.raises(InputError, match=message):
        create_drivers(tmp_path, tables)


@pytest.mark.parametrize(
    "tables",
    [
        HYBRID + "unit_id = 2",
        MAP.format(name="battery", data_type="int16", scale=-10),
        MAP.format(name="roof", data_type="float32", scale=1000),
        MAP.format(name="roof", data_type="uint16", scale=1),
    ],
)
def test_table_that_fits_its_device_is_accepted(tmp_path, tables):
    assert len(create_drivers(tmp_path, tables)) == tables.count("[equipment.")
