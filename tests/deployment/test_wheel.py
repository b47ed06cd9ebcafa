"""The other tests run from the checkout, which hides a file that the wheel lacks."""

import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def test_wheel_has_the_package_the_command_and_the_deployment_files(tmp_path):
    pytest.importorskip("hatchling")
    subprocess.run(
        [sys.executable, "-m", "hatchling", "build", "-t", "wheel", "-d", tmp_path], cwd=ROOT, check=True
    )
    (path,) = tmp_path.glob("*.whl")
    prefix = "-".join(path.name.split("-")[:2])
    with zipfile.ZipFile(path) as wheel:
        names, entry_points = set(wheel.namelist()), wheel.read(f"{prefix}.dist-info/entry_points.txt")
    assert b"gridquorum = gridquorum.cli.main:app" in entry_points
    for name in ("business-park", "energy-hub"):
        assert f"gridquorum/examples/{name}/scenario.toml" in names
    for source, destination in (
        ("src/gridquorum", "gridquorum"),
        ("deploy", f"{prefix}.data/data/share/gridquorum"),
    ):
        files = [
            item
            for item in (ROOT / source).rglob("[!.]*")
            if item.is_file() and "__pycache__" not in item.parts
        ]
        assert files and {f"{destination}/{item.relative_to(ROOT / source)}" for item in files} <= names
