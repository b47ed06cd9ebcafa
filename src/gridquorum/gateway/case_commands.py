"""The commands with which members inspect and close a case. Words in capitals are theirs to choose."""

import shlex
from typing import Final

from gridquorum.config.genesis_file import GENESIS_FILE_NAME
from gridquorum.gateway import models

_DISTRICT: Final = (GENESIS_FILE_NAME, "--key", "owner.key")


def create_commands(finding: models.Finding, suspended_meter: str | None, is_live: bool) -> dict[str, str]:
    """A recording has no validators that `read` could ask."""
    commands: dict[str, tuple[str, ...]] = {}
    if finding.case is not None:
        case = (*_DISTRICT, "--case", str(finding.case))
        liable_site = finding.site_id or "SITE"
        commands["dismiss"] = ("ruling", *case, "--verdict", "dismissed")
        commands["find_liable"] = ("ruling", *case, "--verdict", "site-liable", "--liable-site", liable_site)
        commands["dispute"] = ("dispute", *case, "--statement", "YOUR OBJECTION")
    elif finding.site_id is not None and is_live:
        commands["read_entries"] = ("read", "entries", *_DISTRICT, "--height", str(finding.raised_height))
    if suspended_meter is not None:
        record = ("--serial", suspended_meter, "--meter-card", "CARD", "--time", "TIME")
        commands["exchange_meter"] = ("member", "exchange-meter", *_DISTRICT, *record)
    return {name: shlex.join(("gridquorum", *words)) for name, words in commands.items()}
