"""Asks one validator after another until an answer verifies, whichever transport brings it."""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import Final, Generic, TypeVar

from gridquorum.client import answers
from gridquorum.client.answers import Schedule
from gridquorum.client.links import create_validator_order
from gridquorum.client.verifier import Verifier
from gridquorum.network import HandshakeError
from gridquorum.protocol.access import SITE_QUERIES
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Block, Header
from gridquorum.protocol.client_messages import Query, ReadResult
from gridquorum.protocol.encoding import PublicKey, decode_vector64
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.final_bills import FinalBill, FinalDay
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import CappedPrice, ScheduleRow, ScheduleSummary
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.units import Int64Array

T = TypeVar("T")

# Takes the place of a validator's index.
REPLICA: Final = -1

_OWN_QUERIES: Final = (Query.OWN_ENTRIES, *SITE_QUERIES)


class ReadError(Exception):
    """No validator that was asked gave a valid answer. The message has each one's cause."""


@dataclass(frozen=True)
class Verified(Generic[T]):
    value: T
    height: int
    proof: Proof
    validator: int
    # The whole answer, which another reader can verify again.
    result: ReadResult


def describe_source(source: int) -> str:
    return "the replica" if source == REPLICA else f"validator {source}"


class VerifyingReader(ABC):
    """Each read is at `height` or the latest, from `validator` or the first with a valid answer.

    The latest height never decreases: overall with failover, and per validator when one is chosen.
    """

    def __init__(self, verifier: Verifier, public_key: PublicKey) -> None:
        # Per validator, the answers that were malformed or failed verification.
        self.invalid_counts: Counter[int] = Counter()
        # If set, it is awaited before each request, so that a service can limit its load on the validators.
        self.throttle: Callable[[], Awaitable[None]] | None = None
        self._verifier, self._public_key = verifier, public_key
        self._order = create_validator_order(verifier.committee.size, public_key, None)
        self._heights = dict.fromkeys(range(REPLICA, verifier.committee.size), 0)

    @cached_property
    def members(self) -> Members:
        """The latest that were read. A key that the genesis lacks needs `read_members` before `read_own_`."""
        return Members(self._verifier.genesis)

    async def read_header(self, height: int | None = None, validator: int | None = None) -> Verified[Header]:
        return await self._read(Query.HEADER, height, validator, lambda header, _: header)

    async def read_prices(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[Int64Array]:
        """Read the prices of the open solve, or else of the schedule in force."""
        return await self._read(
            Query.HEADER, height, validator, lambda header, _: decode_vector64(header.outcome.prices)
        )

    async def read_schedule(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[Schedule | None]:
        """Read the schedule in force; None before the first."""
        return await self._read(Query.SCHEDULE, height, validator, answers.verify_schedule)

    async def read_schedule_summary(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[ScheduleSummary | None]:
        """Read the prices and totals of the schedule in force, without its rows; None before the first."""
        return await self._read(Query.SCHEDULE_SUMMARY, height, validator, answers.verify_schedule_summary)

    async def read_capped_prices(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[tuple[CappedPrice, ...]]:
        """Read the billed prices that differ from the schedule's, at the height after its publication."""
        return await self._read(Query.CAPPED_PRICES, height, validator, answers.verify_capped_prices)

    async def read_block(self, height: int | None = None, validator: int | None = None) -> Verified[Block]:
        """Only validators and auditors may read blocks."""
        return await self._read(Query.BLOCK, height, validator, answers.verify_block)

    async def read_own_entries(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[dict[int, Entry]]:
        """Read entries by their index in the block. A validator can omit some, but cannot invent any."""
        return await self._read_own(Query.OWN_ENTRIES, height, validator, answers.verify_own_entries)

    async def collect_own_entries(self, height: int) -> Verified[dict[int, Entry]]:
        """Like `read_own_entries`, but join the answers of more validators than may be Byzantine."""
        committee = self._verifier.committee
        needed_count = min(committee.size - committee.quorum + 1, len(self._order))
        results, causes = [], []
        for validator in list(self._order):
            try:
                results.append(await self.read_own_entries(height, validator))
            except ReadError as error:
                causes.append(str(error))
            if len(results) == needed_count:
                entries = {index: entry for result in results for index, entry in result.value.items()}
                return replace(max(results, key=lambda result: len(result.value)), value=entries)
        raise ReadError(f"the entries of height {height} need {needed_count} answers: {'; '.join(causes)}")

    async def read_own_bill(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[tuple[BillsSummary, Bill] | None]:
        """Read the latest bill of the key's site; None before the first."""
        return await self._read_own(Query.OWN_BILL, height, validator, answers.verify_own_bill)

    async def read_bills_summary(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[BillsSummary | None]:
        """Read the district's totals in the latest settled interval; None before the first."""
        return await self._read(Query.BILLS_SUMMARY, height, validator, answers.verify_bills_summary)

    async def read_own_final_bill(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[tuple[FinalDay, FinalBill] | None]:
        """Read the bill of the key's site for the latest final day; None before its first."""
        return await self._read_own(Query.OWN_FINAL_BILL, height, validator, answers.verify_own_final_bill)

    async def read_final_day(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[FinalDay | None]:
        """Read the district's pools in the latest final day; None before the first."""
        return await self._read(Query.FINAL_DAY, height, validator, answers.verify_final_day)

    async def read_own_row(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[tuple[ScheduleSummary, ScheduleRow] | None]:
        """Read the row of the key's site in the schedule in force; None before the first."""
        return await self._read_own(Query.OWN_ROW, height, validator, answers.verify_own_row)

    async def read_members(
        self, height: int | None = None, validator: int | None = None
    ) -> Verified[Members]:
        """Read the members after the changes up to `height`, and keep them if they are newer."""
        verify = partial(answers.verify_members, genesis=self._verifier.genesis)
        result = await self._read(Query.ROSTER, height, validator, verify)
        if self.members.is_outdated(result.value.reference):
            self.members = result.value
        return result

    async def read_headers(
        self, height: int | None, validator: int | None = None
    ) -> Verified[tuple[Header, ...]]:
        """Read one or more consecutive headers from `height` on, under one certificate."""
        return await self._read(Query.HEADERS, height, validator, lambda _, result: result.proof.headers)

    async def _read_own(
        self,
        query: Query,
        height: int | None,
        validator: int | None,
        verify: Callable[[Header, ReadResult, PublicKey, Members], T],
    ) -> Verified[T]:
        def verify_own(header: Header, result: ReadResult) -> T:
            # `_read` may have replaced `members` by now.
            return verify(header, result, self._public_key, self.members)

        return await self._read(query, height, validator, verify_own)

    async def _read(
        self, query: Query, height: int | None, chosen: int | None, verify: Callable[[Header, ReadResult], T]
    ) -> Verified[T]:
        if chosen is not None and chosen not in self._order:
            raise ValueError(f"`validator` = {chosen}, expected 0 to {len(self._order) - 1}")
        min_height = max(self._heights.values()) if chosen is None else self._heights[chosen]
        causes = []
        for validator in self._list_sources(height) if chosen is None else [chosen]:
            if self.throttle and validator != REPLICA:
                await self.throttle()
            try:
                result = await self._request(validator, query, height)
                self._verifier.follow_handovers(result.handovers)
                header = self._verifier.verify_proof(result.proof)
                result_height = header.context.height
                if height is None and result_height < min_height:
                    raise ReadError(
                        f"its height {result_height} is below {min_height}, which was read before"
                    )
                if height is not None and result_height != height:
                    raise VerificationError(f"it answered for height {result_height}, expected {height}")
                if query in _OWN_QUERIES and self.members.is_outdated(header.outcome.roster):
                    await self.read_members(result_height)
                if height is None and chosen is None and await self._find_later_source(header):
                    return await self._read(query, height, chosen, verify)
                value = verify(header, result)
            except (DecodeError, VerificationError, ReadError, HandshakeError, OSError) as error:
                if isinstance(error, DecodeError | VerificationError):
                    self.invalid_counts[validator] += 1
                causes.append(f"{describe_source(validator)}: {str(error) or 'timed out'}")
                self._demote_source(validator, error)
            else:
                self._heights[validator] = max(self._heights[validator], result_height)
                return Verified(value, result_height, result.proof, validator, result)
        raise ReadError("; ".join(causes))

    async def _find_later_source(self, header: Header) -> bool:
        """Return whether `header` is outdated. A validator with a later one is then the first source."""
        return False

    def _list_sources(self, height: int | None) -> list[int]:
        return list(self._order)

    def _demote_source(self, source: int, error: Exception) -> None:
        self._order.remove(source)
        self._order.append(source)

    @abstractmethod
    async def _request(self, validator: int, query: Query, height: int | None) -> ReadResult: ...
