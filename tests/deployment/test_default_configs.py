"""The configs that `gridquorum card` writes."""

import stat
import tomllib

import pytest

from tests.deployment import founders
from tests.deployment.founders import run_command


def create_site_card(root, devices_path, timezone="Europe/London", exit_code=0):
    devices_path.parent.mkdir(exist_ok=True)
    devices_path.write_text(founders.STORE_DEVICES)
    options = ("--devices", devices_path, "--meter-card", founders.create_meter(root, "M-1"))
    return run_command("card", "site", root / "site", *options, "--timezone", timezone, exit_code=exit_code)


@pytest.mark.parametrize(
    "name", ["site/devices.toml", 'site/K\u00fchlhaus "1" \\.toml', "other/devices.toml"]
)
def test_site_config_names_a_private_device_file(tmp_path, name):
    create_site_card(tmp_path, tmp_path / name)
    devices = tomllib.loads((tmp_path / "site" / "site.toml").read_text())["devices"]
    assert devices == (name.removeprefix("site/") if name.startswith("site/") else str(tmp_path / name))
    assert stat.S_IMODE((tmp_path / name).stat().st_mode) == 0o600


def test_existing_config_is_kept(tmp_path):
    (tmp_path / "auditor.toml").write_text("# edited")
    assert "is unchanged" in run_command("card", "auditor", tmp_path, "--name", "county")
    assert (tmp_path / "auditor.toml").read_text() == "# edited"


def test_unknown_timezone_writes_nothing(tmp_path):
    output = create_site_card(tmp_path, tmp_path / "site" / "devices.toml", "Europe/Londn", exit_code=2)
    assert "Europe/London" in output
    assert [path.name for path in (tmp_path / "site").iterdir()] == ["devices.toml"]
