"""Gives each entry that a site or an owner has numbered one verdict, for ever.

An entry is *fresh* if its sequence number exceeds each one that its key has used for that type and subject.
Only a fresh entry reaches its type's rules, and it uses up its number whatever they decide. A copy gets the
first verdict, with DUPLICATE in place of an acceptance. Any other entry is a REPLAY, whose rejection names a
fresh number.

Only fresh entries change a history, so nobody but the signer can make the ledger forget a verdict. What is
forgotten stays a REPLAY. `metering/readings.py` applies the same rule to readings, in bulk.
"""

from collections.abc import Mapping, Sequence
from typing import Final, cast

from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.block import IndexedEntry
from gridquorum.market.membership.declarations import Declaration
from gridquorum.market.membership.roster import Roster
from gridquorum.protocol.cases import Dispute, MeterService, Ruling
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import MAX_COUNTER, Digest, PublicKey, Record
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.outcome import Reason, Rejection
from gridquorum.protocol.payloads import FeederRestriction, Payload, ProposalApproval
from gridquorum.protocol.payments import PaymentBatch, Tariff, UtilityInvoice
from gridquorum.protocol.units import MARKET_COUNT

# By key and type. A site has one subject, and one entry under way. An owner may have many of both.
SITE_VERDICT_COUNT: Final = 4
OWNER_VERDICT_COUNT: Final = 128
# Of keys that are not members', but may become so.
MAX_OUTSIDER_HISTORY_COUNT: Final = 64


class EntryVerdict(Record, frozen=True):
    subject: int
    sequence: int
    digest: Digest
    height: int
    rejection: Reason | None


class History(Record, frozen=True):
    """The latest verdicts on the entries of one key and type."""

    # An entry with a lower number may have had a verdict that is forgotten.
    min_sequence: int
    verdicts: tuple[EntryVerdict, ...] = ()


class Histories(Record, frozen=True):
    # Both by `get_history_key`.
    of_members: dict[bytes, History] = field(default_factory=dict)
    of_outsiders: dict[bytes, History] = field(default_factory=dict)
    # The block time at which whole histories were last forgotten. It is the `min_sequence` of a new one.
    forgotten_until_ms: int = 0


def get_history_key(signer: PublicKey, payload_type: type[Record]) -> bytes:
    return signer + bytes([cast(int, payload_type.__struct_config__.tag)])


def is_fresh(histories: Histories, entry: Entry) -> bool:
    """True for an entry without a sequence number too."""
    if (position := _get_position(entry.payload)) is None:
        return True
    history = _get_history(histories, get_history_key(entry.public_key, type(entry.payload)))
    return position[1] >= _get_next_sequence(history, position[0])


def select_fresh_entries(
    roster: Roster, histories: Histories, entries: Sequence[IndexedEntry]
) -> list[IndexedEntry]:
    """Return those that are fresh in their turn. Pass all `entries` to `record_verdicts` afterwards."""
    _, rejections = record_verdicts(roster, histories, entries, {}, 0, 0)
    indexes = {rejection.entry_index for rejection in rejections}
    return [item for item in entries if item[0] not in indexes]


def record_verdicts(
    roster: Roster,
    histories: Histories,
    entries: Sequence[IndexedEntry],
    reasons: Mapping[int, Reason],
    time_ms: int,
    height: int,
) -> tuple[Histories, list[Rejection]]:
    """Record the fresh `entries` with their `reasons`, which are by index, and reject the others.

    Which entries are fresh does not depend on `reasons`.
    """
    if not entries:
        return histories, []
    members, outsiders = dict(histories.of_members), dict(histories.of_outsiders)
    histories, rejections = replace(histories, of_members=members, of_outsiders=outsiders), []
    for index, entry in entries:
        if (position := _get_position(entry.payload)) is None:
            continue
        key, site = get_history_key(entry.public_key, type(entry.payload)), roster.get_site(entry.public_key)
        history = _get_history(histories, key)
        next_sequence = _get_next_sequence(history, position[0])
        if position[1] >= next_sequence:
            verdict = EntryVerdict(*position, entry.digest, height, reasons.get(index))
            is_by_site = isinstance(entry.payload, Declaration | Tariff)
            history = _add_verdict(
                history, verdict, SITE_VERDICT_COUNT if is_by_site else OWNER_VERDICT_COUNT
            )
        elif first := next((item for item in history.verdicts if item.digest == entry.digest), None):
            reason = Reason.DUPLICATE if first.rejection is None else first.rejection
            rejections.append(Rejection(index, site, reason, first_height=first.height))
        else:
            rejections.append(Rejection(index, site, Reason.REPLAY, min(next_sequence, MAX_COUNTER)))
        # A replay stores a new history too, so that its `min_sequence` stays while the signer tries again.
        outsiders.pop(key, None)
        (members if key in members or roster.is_member(entry.public_key) else outsiders)[key] = history
    if forgotten_keys := list(outsiders)[:-MAX_OUTSIDER_HISTORY_COUNT]:
        for key in forgotten_keys:
            del outsiders[key]
        histories = replace(histories, forgotten_until_ms=time_ms)
    return histories, rejections


def _get_position(payload: Payload) -> tuple[int, int] | None:
    """Return the subject and the sequence number. The other types are harmless to repeat, or have rounds."""
    if isinstance(payload, Declaration | Tariff):
        return payload.site, payload.sequence
    match payload:
        case Dispute() | Ruling():
            return payload.case, payload.sequence
        case MeterService():
            return payload.meter, payload.sequence
        case PaymentBatch():
            return payload.number, payload.sequence
        case UtilityInvoice():
            return payload.site, payload.sequence
        case FeederRestriction():
            return payload.feeder * MARKET_COUNT + payload.market, payload.sequence
        case ProposalApproval():
            return int.from_bytes(payload.proposal.digest[:7]), payload.sequence
        case Proposal():
            return int.from_bytes(payload.digest[:7]), payload.expiry_ms
    return None


def _get_history(histories: Histories, key: bytes) -> History:
    history = histories.of_members.get(key) or histories.of_outsiders.get(key)
    return history or History(histories.forgotten_until_ms)


def _get_next_sequence(history: History, subject: int) -> int:
    sequences = [item.sequence + 1 for item in history.verdicts if item.subject == subject]
    return max([history.min_sequence, *sequences])


def _add_verdict(history: History, verdict: EntryVerdict, max_count: int) -> History:
    verdicts = (*history.verdicts, verdict)
    sequences = [item.sequence + 1 for item in verdicts[:-max_count]]
    return History(max([history.min_sequence, *sequences]), verdicts[-max_count:])
