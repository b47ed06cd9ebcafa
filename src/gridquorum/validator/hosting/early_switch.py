"""Release 0.2.0 starts this one without waiting until a quorum has the upgrade's block.

Only 0.2.0 can serve that block to peers that still run it. So before this release first opens the data
directory, it runs 0.2.0 once more, with this release's rule for the switch.
"""

import asyncio
import logging
import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PRIVATE_MODE, create_file
from gridquorum.config.installation import Installation, inspect_earlier_installation
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.storage.errors import StorageError
from gridquorum.validator.upgrades.preparation import OPENED_NAME, read_prepared_upgrade

EARLY_SWITCH_RULES_VERSION: Final = 2
# Set in a process that has already run the earlier release again.
_RESUMED_VARIABLE: Final = "GRIDQUORUM_EARLIER_RELEASE_RESUMED"
_SCRIPT_PATH: Final = Path(__file__).with_name("early_switch_script.py")

_logger = logging.getLogger(__name__)


async def resume_earlier_release(data_directory: Path) -> None:
    """Replace this process if 0.2.0 has just switched, and is still installed. Otherwise return."""
    if (data_directory / OPENED_NAME).exists():
        return
    upgrade = read_prepared_upgrade(data_directory)
    if not (upgrade and upgrade.has_switched and upgrade.later.rules_version == RULES_VERSION):
        return
    if _RESUMED_VARIABLE not in os.environ:
        await _start_earlier_release(upgrade.earlier)
    # Release 0.2.0 cannot read the blocks and votes that follow.
    try:
        create_file(data_directory / OPENED_NAME, b"", PRIVATE_MODE)
    except OSError as error:
        raise StorageError(f"cannot write {OPENED_NAME}: {error.strerror}") from error


async def _start_earlier_release(recorded: Installation) -> None:
    with suppress(InputError, OSError):
        # The event loop must run meanwhile, since `execve` discards a signal that it has not yet handled.
        earlier = await asyncio.to_thread(inspect_earlier_installation, Path(recorded.python).parents[1])
        if earlier.rules_version == EARLY_SWITCH_RULES_VERSION:
            _logger.info("running release %s until a quorum has the upgrade's block", earlier.name)
            command = [*earlier.command, str(_SCRIPT_PATH), sys.executable, *sys.argv[1:]]
            os.execve(earlier.python, command, os.environ | {_RESUMED_VARIABLE: "1"})
