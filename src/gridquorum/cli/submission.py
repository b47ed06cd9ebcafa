"""Signs one entry, and waits until the ledger has it."""

from collections.abc import Mapping
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Final

from gridquorum.cli.district import is_finished_run, read_members, run_reads
from gridquorum.protocol.errors import DecodeError, InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.client import Verifier
    from gridquorum.config.client_config import Credentials
    from gridquorum.protocol.blocks import Header
    from gridquorum.protocol.entries import Entry
    from gridquorum.protocol.keys import SigningKey
    from gridquorum.protocol.payloads import Payload

RECEIPT_TIMEOUT_S: Final = 30.0


def submit_payload(
    district_path: Path, credentials: "Credentials", payload: "Payload", cause_by_reason: Mapping[str, str]
) -> "Header":
    """Return the verified header of the block that saved the entry."""
    from gridquorum.client import Reader, Verifier
    from gridquorum.protocol.entries import parse_entry, sign_entry

    if is_finished_run(district_path):
        raise InputError(f"{district_path}: the simulation has ended, so its ledger takes no more entries")
    genesis, key = credentials
    try:
        entry = parse_entry(sign_entry(payload, key, genesis.fingerprint).data)
    except (DecodeError, OverflowError, UnicodeEncodeError) as error:
        raise InputError(f"the {type(payload).__name__.lower()} exceeds a limit: {error}") from error
    verifier = Verifier(genesis)
    reader = Reader(verifier, key)
    if key.public_key not in reader.members.client_keys:
        read_members(district_path, credentials)

    async def submit_and_read() -> "Header":
        height = await submit_entry(verifier, key, entry, cause_by_reason, "repeating the command is safe")
        # The receipt's header is verified and cached; a revoked key could not read it again.
        return verifier.get_cached_header(height) or (await reader.read_header(height)).value

    return run_reads(reader, submit_and_read())


async def submit_entry(
    verifier: "Verifier",
    key: "SigningKey",
    entry: "Entry",
    cause_by_reason: Mapping[str, str],
    timeout_advice: str,
) -> int:
    """Return the height that saved the entry."""
    import asyncio

    from gridquorum.client import Client

    with closing(Client(verifier, key)) as client:
        try:
            result = await asyncio.wait_for(client.submit(entry), RECEIPT_TIMEOUT_S)
        except TimeoutError as error:
            raise ServiceError(f"no receipt within {RECEIPT_TIMEOUT_S:.0f} s; {timeout_advice}") from error
    if result.rejection is not None and not result.is_saved:
        cause = cause_by_reason.get(result.rejection.name, result.rejection.name.lower())
        raise ServiceError(f"rejected at height {result.height}: {cause}")
    return result.height
