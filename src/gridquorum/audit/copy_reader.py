"""Verified reads from the data directories of a district that is not running."""

from collections.abc import Mapping
from pathlib import Path

from gridquorum.audit.findings import FaultError
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.client import Reader, ReadError, Verifier
from gridquorum.market import Roster
from gridquorum.protocol.client_messages import Query, Read, ReadFailure, ReadResult
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.merkle import Document
from gridquorum.validator.reads import CACHED_DOCUMENT_COUNT, DocumentCache, Ledger, answer_read


class CopyReader(Reader):
    """Each directory answers as its validator would, and each answer is verified as that one's would be."""

    def __init__(self, verifier: Verifier, key: SigningKey, directories: Mapping[int, Path]) -> None:
        super().__init__(verifier, key)
        self._order = [validator for validator in self._order if validator in directories]
        self._directories = directories
        self._rosters: dict[int, Roster] = {}
        self._copies: dict[int, LedgerCopy] = {}
        self._documents = DocumentCache(CACHED_DOCUMENT_COUNT)

    async def _request(self, validator: int, query: Query, height: int | None) -> ReadResult:
        genesis = self._verifier.genesis
        try:
            if validator not in self._copies:
                self._copies[validator] = LedgerCopy(self._directories[validator], genesis.fingerprint)
        except FaultError as error:
            raise ReadError(str(error)) from error
        history = self._copies[validator].reader.history
        if validator not in self._rosters:
            self._rosters[validator] = _load_roster(genesis, history)
        read, roster = Read(0, query, height), self._rosters[validator]
        answer = answer_read(read, self._key.public_key, history, roster, self._documents)
        if isinstance(answer, ReadFailure):
            raise ReadError(answer.cause)
        return answer


def _load_roster(genesis: Genesis, ledger: Ledger) -> Roster:
    header = ledger.read_header(ledger.height) if ledger.height else None
    if header is None or (reference := header.outcome.roster) is None:
        return Roster(genesis)
    documents = ledger.read_documents(reference.height)
    if not documents or Document(documents[-1]).root != reference.root:
        raise ReadError(f"the copy lacks the roster of height {reference.height}")
    return Roster(genesis, Members.decode(genesis, documents[-1]).changes)
