"""`gridquorum example`, and the agreement between each example's files."""

import tomllib

import pytest
from typer.testing import CliRunner

from gridquorum.cli.example import EXAMPLES_DIRECTORY
from gridquorum.cli.main import app

NAMES = ("business-park", "energy-hub")


def run_example(*arguments):
    return CliRunner().invoke(app, ["example", *map(str, arguments)])


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def read_toml(path):
    return tomllib.loads(path.read_text())


@pytest.mark.parametrize("name", NAMES)
def test_every_file_is_copied(tmp_path, name):
    assert run_example(name, tmp_path / "new" / "copy").exit_code == 0
    assert read_files(tmp_path / "new" / "copy") == read_files(EXAMPLES_DIRECTORY / name) != {}


@pytest.mark.parametrize("name", ["hub", "..", "energy-hub/sites"])
def test_unknown_name_lists_the_examples(tmp_path, name):
    result = run_example(name, tmp_path / "copy")
    assert result.exit_code == 2
    assert f"expected one of {', '.join(NAMES)}\n" in result.output
    assert not (tmp_path / "copy").exists()


def test_directory_with_a_file_is_unchanged(tmp_path):
    (tmp_path / "scenario.toml").write_text("edited")
    result = run_example("energy-hub", tmp_path)
    assert result.exit_code == 2
    assert "is not empty" in result.output
    assert list(read_files(tmp_path).values()) == [b"edited"]


@pytest.mark.parametrize("name", NAMES)
def test_device_files_equal_the_scenario(name):
    for site in read_toml(EXAMPLES_DIRECTORY / name / "scenario.toml")["sites"]:
        path = EXAMPLES_DIRECTORY / name / "sites" / site["id"] / "devices.toml"
        assert read_toml(path) == {"sites": [site]}


def test_hub_has_the_same_limits_in_each_file():
    hub = EXAMPLES_DIRECTORY / "energy-hub"
    scenario, charter = read_toml(hub / "scenario.toml"), read_toml(hub / "charter.toml")
    assert (charter["shared_limit"], charter["feeders"]) == (scenario["shared_limit"], scenario["feeders"])
    limits = [read_toml(path)["fallback_limit"] for path in hub.glob("sites/*/site.toml")]
    assert sum(limit["max_draw_kw"] for limit in limits) == charter["shared_limit"]["max_import_kw"]
    assert sum(limit["max_supply_kw"] for limit in limits) == charter["shared_limit"]["max_export_kw"]
