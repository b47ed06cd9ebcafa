"""Another release of gridquorum, installed in a virtual environment on this machine."""

import subprocess
from pathlib import Path
from typing import Final, NamedTuple

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.rules import RULES_VERSION, describe_rules

INSPECTION_TIMEOUT_S: Final = 60
# Keeps this process's `PYTHONPATH` and working directory from the other release's imports.
_ISOLATION_OPTION: Final = "-I"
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
    python: str
    rules_version: int
    name: str

    @property
    def command(self) -> tuple[str, ...]:
        return self.python, _ISOLATION_OPTION


def inspect_installation(directory: Path) -> Installation:
    """A symbolic link is resolved, since an upgrade may point it at another release."""
    python = str(directory.resolve() / "bin" / "python")
    advice = f"{directory}: not a virtual environment with gridquorum, such as /opt/gridquorum"
    try:
        result = subprocess.run(
            [python, _ISOLATION_OPTION, "-c", _INSPECTION_SCRIPT],
            capture_output=True,
            text=True,
            timeout=INSPECTION_TIMEOUT_S,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise InputError(f"{advice} ({error})") from error
    if result.returncode:
        raise InputError(f"{advice} ({''.join(result.stderr.splitlines()[-1:])})")
    rules_version, name = result.stdout.split()[-2:]
    return Installation(python, int(rules_version), name)


def inspect_earlier_installation(directory: Path) -> Installation:
    """Raises InputError unless it has earlier rules than this release."""
    earlier = inspect_installation(directory)
    if earlier.rules_version >= RULES_VERSION:
        raise InputError(
            f"{directory}: holds release {earlier.name}; expected one before {describe_rules(RULES_VERSION)}"
        )
    return earlier
