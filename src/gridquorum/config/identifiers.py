"""Rules for the names that members choose, which end up in file names, spreadsheets and terminals."""

import ipaddress
import re
from collections.abc import Sequence
from typing import Final

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.identifiers import is_identifier_safe

DEMAND_RESPONSE_SITE_ID: Final = "demand-response"
MAX_IDENTIFIER_LENGTH: Final = 128
# With a numeric last label it is a mistyped address, and resolvers read 10.0.5 as 10.0.0.5.
_HOST_NAME: Final = re.compile(r"([\w-]{1,63}\.)*(?!\d+\.?\Z)[\w-]{1,63}\.?", re.ASCII)


def is_host_valid(host: str) -> bool:
    try:
        return not ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return _HOST_NAME.fullmatch(host) is not None


def check_identifier(location: str, key: str, identifier: str) -> None:
    if not 0 < len(identifier) <= MAX_IDENTIFIER_LENGTH:
        raise InputError(f"{location}: `{key}` must have 1 to {MAX_IDENTIFIER_LENGTH} characters")
    if not is_identifier_safe(identifier):
        raise InputError(
            f"{location}: `{key}` must not begin with one of = + - @ . or a space, end with a space, "
            "or contain a slash or a control character"
        )


def check_site_identity(
    location: str, site_id: str, feeders: Sequence[str | None], is_grid_connection: bool
) -> None:
    check_identifier(location, "id", site_id)
    if site_id == DEMAND_RESPONSE_SITE_ID:
        raise InputError(f"{location}: schedules reserve this `id` for the balance target's shift")
    for key, feeder in zip(("feeder", "heat_feeder"), feeders, strict=True):
        if feeder is not None:
            check_identifier(location, key, feeder)
            if is_grid_connection:
                raise InputError(f"{location}: the grid connection has no `{key}`; remove the key")
