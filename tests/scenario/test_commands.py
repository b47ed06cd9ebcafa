import subprocess
import sys

from typer.testing import CliRunner

from gridquorum.cli.main import app
from tests.scenario.builders import FREEZER, build_document, write_scenario


def run_command(*arguments):
    return CliRunner().invoke(app, ["scenario", *map(str, arguments)])


def test_generate_then_check(tmp_path):
    options = ["--sites", 5, "--season", "summer", "--days", 2, "--seed", 7]
    assert run_command("generate", tmp_path / "new", *options).exit_code == 0
    result = run_command("check", tmp_path / "new")
    assert (result.exit_code, result.stderr) == (0, "")
    assert result.stdout.startswith("birchmoor-summer-5: valid; 5 sites")
    assert result.stdout.endswith("first plan at 2027-07-12T23:00Z, profiles until 2027-07-15T23:15Z\n")


def test_generate_keeps_existing_files(tmp_path):
    (tmp_path / "profiles.csv").write_text("measured")
    result = run_command("generate", tmp_path, "--sites", 4)
    assert (result.exit_code, "profiles.csv: the file exists" in result.stderr) == (2, True)
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"profiles.csv": "measured"}


def test_error_is_one_line_with_exit_code_2(tmp_path):
    result = run_command("check", tmp_path)
    assert (result.exit_code, result.stderr) == (2, f"error: {tmp_path / 'scenario.toml'}: no such file\n")


def test_warning_keeps_exit_code_0(tmp_path):
    result = run_command("check", write_scenario(tmp_path, build_document([FREEZER | {"initial_c": -12}])))
    assert result.exit_code == 0
    assert result.stderr.startswith(f"warning: {tmp_path / 'scenario.toml'}, site 'plant', device 1")


def test_start_up_imports_no_site_code():
    code = "import sys, gridquorum.cli.main; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout
    assert {"scipy", "matplotlib", "gridquorum.site", "gridquorum.simulation"} & set(modules.split()) == set()
