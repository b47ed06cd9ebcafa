"""Another release of gridquorum, installed in a virtual environment on this machine."""

import subprocess
from pathlib import Path
from typing import Final, NamedTuple

from gridquorum.protocol.errors import InputError

INSPECTION_TIMEOUT_S: Final = 60
# Release 0.1.0 has no `protocol.rules`.
_INSPECTION_SCRIPT: Final = """
import importlib.util
if importlib.util.find_spec("gridquorum.protocol.rules") is None:
    print(1, "0.1.0")
else:
    from gridquorum.protocol.rules import RELEASE_BY_RULES_VERSION, RULES_VERSION
    print(RULES_VERSION, RELEASE_BY_RULES_VERSION[RULES_VERSION])
"""


class Installation(NamedTuple):
    # Runs its interpreter. `-I` keeps this process's `PYTHONPATH` and working directory from its imports.
    command: tuple[str, ...]
    rules_version: int
    name: str


def inspect_installation(directory: Path) -> Installation:
    command = (str(directory.absolute() / "bin" / "python"), "-I")
    advice = f"{directory}: not a virtual environment with gridquorum, such as /opt/gridquorum"
    try:
        result = subprocess.run(
            [*command, "-c", _INSPECTION_SCRIPT], capture_output=True, text=True, timeout=INSPECTION_TIMEOUT_S
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise InputError(f"{advice} ({error})") from error
    if result.returncode:
        raise InputError(f"{advice} ({''.join(result.stderr.splitlines()[-1:])})")
    rules_version, name = result.stdout.split()[-2:]
    return Installation(command, int(rules_version), name)
