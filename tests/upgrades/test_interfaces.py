import subprocess
from pathlib import Path

import pytest

from tests.upgrades.installations import COMMIT_BY_RELEASE, install_release
from tests.upgrades.interface_script import list_names

# Each needs its upgrade step in the changelog.
REMOVED_NAMES = {"Client.may_read_entries()"}


@pytest.mark.parametrize("release", COMMIT_BY_RELEASE)
def test_commands_config_keys_and_api_fields_of_earlier_releases_remain(tmp_path, release):
    command = [
        install_release(release, tmp_path) / "bin/python",
        "-I",
        Path(__file__).with_name("interface_script.py"),
    ]
    old_names = set(subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines())
    assert {"gridquorum audit --compare", "SiteConfig.mqtt.host", "/v1/schedule?height"} <= old_names
    assert old_names - set(list_names()) == REMOVED_NAMES & old_names
