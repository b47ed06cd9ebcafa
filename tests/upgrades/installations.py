"""Virtual environments with an earlier release, with this checkout, and with an invented next release.

They borrow this environment's libraries.
"""

import io
import json
import re
import shutil
import subprocess
import sys
import sysconfig
import tarfile
import venv
import zipfile
from pathlib import Path

from gridquorum.protocol.rules import RELEASE_BY_RULES_VERSION, RULES_VERSION

ROOT = Path(__file__).parents[2]
COMMIT_BY_RELEASE = {"0.1.0": "8a07f2c", "0.2.0": "d90ddc8", "0.3.0": "67cba790", "0.4.0": "67c76524"}
PREVIOUS_RELEASE = RELEASE_BY_RULES_VERSION[RULES_VERSION - 1]
# Any other release upgrades through the ones after it.
DIRECTLY_UPGRADABLE_RELEASES = ("0.1.0", PREVIOUS_RELEASE)
NEXT_RELEASE = "99.0.0"
KERNEL_CACHE_DIRECTORY = ROOT / ".pytest_cache/release-kernels"
COMPILE_SCRIPT = """
import gridquorum.site.agent_core, gridquorum.validator.hosting.process
from gridquorum.kernels import load_kernels
load_kernels()
"""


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
        wheel.extractall(packages := create_environment(directory))
    shutil.rmtree(source)
    if (kernels := packages / "gridquorum/kernels").exists():
        share_kernel_cache(directory, kernels / "__pycache__", KERNEL_CACHE_DIRECTORY / commit)
    return directory


def share_kernel_cache(installation, link_path, cache_directory):
    """Compile a release's kernels once for all of its installations, and before any timeout starts."""
    cache_directory.mkdir(parents=True, exist_ok=True)
    link_path.symlink_to(cache_directory)
    if not (marker_path := cache_directory / "complete").exists():
        subprocess.run([installation / "bin/python", "-I", "-c", COMPILE_SCRIPT], check=True)
        marker_path.touch()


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
            r"decode_layout\(data, .*\)$",
            rf"decode_snapshot(genesis, data, State) if rules_version == {RULES_VERSION} else \g<0>",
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


def append_block(installation, configs, finalized_count, **request):
    """Append a block to a stopped ledger. Only the first `finalized_count` validators finalize it."""
    command = [installation / "bin/python", "-I", ROOT / "tests/fixtures/block_script.py", *configs]
    subprocess.run(
        command, input=json.dumps(request | {"finalized_count": finalized_count}), text=True, check=True
    )


def approve_upgrade(installation, configs, finalized_count):
    append_block(installation, configs, finalized_count)
