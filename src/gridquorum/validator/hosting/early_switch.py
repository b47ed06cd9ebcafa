"""Release 0.2.0 starts this one without waiting until a quorum has the upgrade's block.

Only 0.2.0 can serve that block to peers that still run it. So before this release first opens the data
directory, it runs 0.2.0 once more, with this release's rule for the switch.
"""

import logging
import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import Final

from gridquorum.config.installation import inspect_earlier_installation
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.validator.hosting.copy_detection import MARKER_NAME
from gridquorum.validator.upgrades.preparation import read_prepared_upgrade

EARLY_SWITCH_RULES_VERSION: Final = 2
# Set in a process that has already run the earlier release again.
_RESUMED_VARIABLE: Final = "GRIDQUORUM_EARLIER_RELEASE_RESUMED"
_SCRIPT_PATH: Final = Path(__file__).with_name("early_switch_script.py")

_logger = logging.getLogger(__name__)


def resume_earlier_release(data_directory: Path) -> None:
    """Replace this process if 0.2.0 has just switched, and is still installed. Otherwise return."""
    # Release 0.2.0 writes no marker, and this one writes it before any block or vote.
    if _RESUMED_VARIABLE in os.environ or (data_directory / MARKER_NAME).exists():
        return
    upgrade = read_prepared_upgrade(data_directory)
    if not (upgrade and upgrade.has_switched and upgrade.later.rules_version == RULES_VERSION):
        return
    with suppress(InputError, OSError):
        earlier = inspect_earlier_installation(Path(upgrade.earlier.python).parents[1])
        if earlier.rules_version == EARLY_SWITCH_RULES_VERSION:
            _logger.info("running release %s until a quorum has the upgrade's block", earlier.name)
            command = [*earlier.command, str(_SCRIPT_PATH), sys.executable, *sys.argv[1:]]
            os.execve(earlier.python, command, os.environ | {_RESUMED_VARIABLE: "1"})
