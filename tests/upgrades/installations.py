"""Virtual environments with an earlier release, with this checkout, and with an invented next release.

They borrow this environment's libraries.
"""

import io
import re
import shutil
import subprocess
import sys
import sysconfig
import tarfile
import venv
import zipfile
from pathlib import Path

from gridquorum.protocol.rules import RULES_VERSION

ROOT = Path(__file__).parents[2]
COMMIT_BY_RELEASE = {"0.1.0": "8a07f2c", "0.2.0": "d90ddc8"}
NEXT_RELEASE = "99.0.0"


def create_environment(directory):
    """Return its site-packages."""
    venv.create(directory, symlinks=True)
    (packages,) = directory.glob("lib/python*/site-packages")
    (packages / "libraries.pth").write_text(sysconfig.get_path("purelib") + "\n")
    return packages


def install_release(release, directory):
    """Build its wheel from the repository's history."""
    commit = COMMIT_BY_RELEASE[release]
    archive = subprocess.run(["git", "archive", commit], cwd=ROOT, capture_output=True)
    assert archive.returncode == 0, f"needs commit {commit}; run `git fetch --unshallow` in a clone"
    source = directory / "source"
    with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as files:
        files.extractall(source, filter="data")
    command = [sys.executable, "-m", "hatchling", "build", "-t", "wheel"]
    subprocess.run(command, cwd=source, check=True, capture_output=True)
    with zipfile.ZipFile(*source.glob("dist/*.whl")) as wheel:
        wheel.extractall(create_environment(directory))
    shutil.rmtree(source)
    return directory


def install_checkout(directory):
    shutil.copytree(ROOT / "src/gridquorum", create_environment(directory) / "gridquorum")
    return directory


def install_next_release(directory):
    """It differs from this checkout by what every new rules version needs, and by one rule."""
    (package,) = install_checkout(directory).glob("lib/python*/site-packages/gridquorum")
    version = RULES_VERSION + 1
    edits = [
        ("protocol/rules.py", r"^RULES_VERSION: Final = \d+", f"RULES_VERSION: Final = {version}"),
        (
            "protocol/rules.py",
            r"^(RELEASE_BY_RULES_VERSION: .*? = \{)",
            rf'\g<1>{version}: "{NEXT_RELEASE}", ',
        ),
        (
            "market/migration/__init__.py",
            r"^(_MIGRATION_BY_RULES_VERSION: .* = \{)",
            rf"\g<1>{RULES_VERSION}: lambda genesis, data: decode_snapshot(genesis, data, State),",
        ),
        # The rule change.
        (
            "market/membership/proposals.py",
            r"^MAX_PROPOSAL_DAYS: Final = \d+",
            "MAX_PROPOSAL_DAYS: Final = 1",
        ),
    ]
    for name, pattern, replacement in edits:
        text, count = re.subn(pattern, replacement, (package / name).read_text(), flags=re.MULTILINE)
        assert count == 1, f"{name} no longer has {pattern}"
        (package / name).write_text(text)
    return directory
