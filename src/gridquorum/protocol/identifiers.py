"""Which names are safe in file names, spreadsheets and terminals."""

import re
from typing import Final

_UNSAFE_IDENTIFIER: Final = re.compile(r"^[=+\-@.\s]|\s$|[/\\\x00-\x1f\x7f-\x9f]")


def is_identifier_safe(identifier: str) -> bool:
    return bool(identifier) and _UNSAFE_IDENTIFIER.search(identifier) is None
