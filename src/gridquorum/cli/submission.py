"""Signs one entry, and waits until the ledger has it."""

from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Final

from gridquorum.cli.district import is_finished_run, read_members, run_reads
from gridquorum.cli.simulate import exit_with_failure
from gridquorum.protocol.errors import DecodeError, InputError

if TYPE_CHECKING:
    from gridquorum.config.client_config import Credentials
    from gridquorum.protocol.blocks import Header
    from gridquorum.protocol.payloads import Payload

RECEIPT_TIMEOUT_S: Final = 30.0


def submit_payload(
    district_path: Path, credentials: "Credentials", payload: "Payload", cause_by_reason: Mapping[str, str]
) -> "Header":
    """Return the verified header of the block that saved the entry. Exit with the cause if it is rejected."""
    import asyncio

    from gridquorum.client import Client, Reader, Verifier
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

    async def submit_entry() -> "Header":
        client = Client(verifier, key)
        try:
            result = await asyncio.wait_for(client.submit(entry), RECEIPT_TIMEOUT_S)
        except TimeoutError:
            exit_with_failure(f"no receipt within {RECEIPT_TIMEOUT_S:.0f} s; repeating the command is safe")
        finally:
            client.close()
        if result.rejection is not None and not result.is_saved:
            cause = cause_by_reason.get(result.rejection.name, result.rejection.name.lower())
            exit_with_failure(f"rejected at height {result.height}: {cause}")
        # The receipt's header is verified and cached; a revoked key could not read it again.
        return verifier.get_cached_header(result.height) or (await reader.read_header(result.height)).value

    return run_reads(reader, submit_entry())
