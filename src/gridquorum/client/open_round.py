"""Which round's request a site may answer, given its finalized and its early headers. It has no I/O."""

from gridquorum.protocol.blocks import Header
from gridquorum.protocol.early_requests import continues_solve
from gridquorum.protocol.payloads import RequestId, RoundId


class OpenRoundTracker:
    """Keeps the site's side of the rules in protocol/early_requests.py."""

    def __init__(self) -> None:
        self.request_id: RequestId | None = None
        self._finalized: Header | None = None
        # Of the latest early header, even if that has been abandoned.
        self._early_round_id: RoundId = (-1, 0)
        self._early_height = 0

    @property
    def round_id(self) -> RoundId | None:
        return None if self.request_id is None else self.request_id[:2]

    def record_finalized(self, header: Header) -> bool:
        """`header` is above the previous one. Return whether `request_id` has changed."""
        self._finalized = header
        if header.context.height < self._early_height:
            return False
        solve, previous_id = header.outcome.open_solve, self.request_id
        self.request_id = None if solve is None else solve.request_id
        return self.request_id != previous_id

    def is_acceptable(self, early_header: Header) -> bool:
        """Whether the site may answer `early_header`, provided that it is notarized."""
        finalized, solve = self._finalized, early_header.outcome.open_solve
        return (
            finalized is not None
            and solve is not None
            and early_header.context.height > finalized.context.height
            and (solve.solve, solve.round) > self._early_round_id
            and continues_solve(early_header, finalized)
        )

    def record_early(self, header: Header) -> None:
        """`header` is acceptable and notarized."""
        if (solve := header.outcome.open_solve) is not None:
            self.request_id, self._early_round_id = solve.request_id, (solve.solve, solve.round)
            self._early_height = header.context.height
