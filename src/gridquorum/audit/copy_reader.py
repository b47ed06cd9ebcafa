"""Verified reads from the data directories of a district that is not running."""

from collections.abc import Mapping
from pathlib import Path

from gridquorum.audit.findings import FaultError
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.client import Reader, ReadError, Verifier
from gridquorum.market import Roster
from gridquorum.protocol.client_messages import Query, Read, ReadFailure, ReadResult
from gridquorum.protocol.keys import SigningKey
from gridquorum.validator.reads import answer_read


class CopyReader(Reader):
    """Each directory answers as its validator would, and each answer is verified as that one's would be."""

    def __init__(self, verifier: Verifier, key: SigningKey, directories: Mapping[int, Path]) -> None:
        super().__init__(verifier, key)
        self._order = [validator for validator in self._order if validator in directories]
        self._directories = directories
        self._roster = Roster(verifier.genesis)
        self._copies: dict[int, LedgerCopy] = {}

    async def _request(self, validator: int, query: Query, height: int | None) -> ReadResult:
        genesis = self._verifier.genesis
        try:
            if validator not in self._copies:
                self._copies[validator] = LedgerCopy(self._directories[validator], genesis.fingerprint)
        except FaultError as error:
            raise ReadError(str(error)) from error
        history = self._copies[validator].reader.history
        answer = answer_read(Read(0, query, height), self._key.public_key, history, self._roster, genesis)
        if isinstance(answer, ReadFailure):
            raise ReadError(answer.cause)
        return answer
