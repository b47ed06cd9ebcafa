"""Signs one entry, and waits until the ledger has it."""

from collections.abc import Callable, Mapping
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Final, NamedTuple

from gridquorum.cli.district import is_finished_run, read_members, run_reads
from gridquorum.protocol.errors import DecodeError, InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.client import Verifier
    from gridquorum.config.client_config import Credentials
    from gridquorum.protocol.blocks import Header
    from gridquorum.protocol.cases import Dispute, MeterService, Ruling
    from gridquorum.protocol.entries import Entry
    from gridquorum.protocol.keys import SigningKey
    from gridquorum.protocol.payloads import FeederRestriction, ProposalApproval
    from gridquorum.protocol.payments import PaymentBatch, UtilityInvoice

    OwnerPayload = (
        Dispute | FeederRestriction | MeterService | PaymentBatch | ProposalApproval | Ruling | UtilityInvoice
    )

RECEIPT_TIMEOUT_S: Final = 30.0
# More are needed only while another process signs with the same key.
MAX_SIGNATURE_COUNT: Final = 4


class RejectedEntryError(ServiceError):
    def __init__(self, message: str, reason_name: str) -> None:
        super().__init__(message)
        self.reason_name = reason_name


class SavedPayload(NamedTuple):
    # Verified, and of the block that accepted the payload.
    header: "Header"
    sequence: int


def submit_payload(
    district_path: Path,
    credentials: "Credentials",
    payload: "OwnerPayload",
    cause_by_reason: Mapping[str, str],
) -> SavedPayload:
    """If the payload's sequence number is used up, sign it again with the one that the ledger names."""
    from msgspec.structs import replace

    from gridquorum.client import Reader, Verifier
    from gridquorum.protocol.entries import parse_entry, sign_entry

    if is_finished_run(district_path):
        raise InputError(f"{district_path}: the simulation has ended, so its ledger takes no more entries")
    (genesis, key), sequence = credentials, payload.sequence

    def sign_payload(next_sequence: int) -> "Entry":
        nonlocal sequence
        sequence = next_sequence
        try:
            return parse_entry(sign_entry(replace(payload, sequence=sequence), key, genesis.fingerprint).data)
        except (DecodeError, OverflowError, UnicodeEncodeError) as error:
            raise InputError(f"the {type(payload).__name__.lower()} exceeds a limit: {error}") from error

    entry, verifier = sign_payload(sequence), Verifier(genesis, credentials.read_handovers())
    reader = Reader(verifier, key)
    if key.public_key not in reader.members.client_keys:
        read_members(district_path, credentials)

    async def submit_and_read() -> "Header":
        height = await submit_entry(
            verifier, key, entry, sign_payload, cause_by_reason, "repeating the command is safe"
        )
        # The receipt's header is verified and cached; a revoked key could not read it again.
        return verifier.get_cached_header(height) or (await reader.read_header(height)).value

    return SavedPayload(run_reads(reader, submit_and_read()), sequence)


async def submit_entry(
    verifier: "Verifier",
    key: "SigningKey",
    entry: "Entry",
    renumber_entry: Callable[[int], "Entry | None"],
    cause_by_reason: Mapping[str, str],
    timeout_advice: str,
) -> int:
    """Return the height that saved the entry, or the one that `renumber_entry` signed for a fresh number."""
    import asyncio

    from gridquorum.client import Client
    from gridquorum.protocol.payloads import Reading

    with closing(Client(verifier, key)) as client:
        for remaining_count in reversed(range(MAX_SIGNATURE_COUNT)):
            try:
                result = await asyncio.wait_for(client.submit(entry), RECEIPT_TIMEOUT_S)
            except TimeoutError as error:
                raise ServiceError(
                    f"no receipt within {RECEIPT_TIMEOUT_S:.0f} s; {timeout_advice}"
                ) from error
            if not (
                remaining_count
                and result.next_sequence
                and (renumbered := renumber_entry(result.next_sequence))
            ):
                break
            entry = renumbered
    # A reading's `first_height` is that of another reading.
    height = result.height if isinstance(entry.payload, Reading) else result.first_height or result.height
    if result.rejection is not None and not result.is_saved:
        cause = cause_by_reason.get(result.rejection.name, result.rejection.name.lower())
        raise RejectedEntryError(f"rejected at height {height}: {cause}", result.rejection.name)
    return height
