"""The version of the rules by which this release executes blocks and talks to other processes."""

from typing import Final

RULES_VERSION: Final = 5
# Release 0.1.0 had no approvals of upgrades. A quorum of validators that runs a later release ends its rules.
FIRST_RULES_VERSION: Final = 1

RELEASE_BY_RULES_VERSION: Final = {1: "0.1.0", 2: "0.2.0", 3: "0.3.0", 4: "0.4.0", 5: "0.5.0"}


def describe_rules(rules_version: int) -> str:
    release = RELEASE_BY_RULES_VERSION.get(rules_version)
    return f"rules version {rules_version} ({f'release {release}' if release else 'a later release'})"
