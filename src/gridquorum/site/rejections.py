"""The rejected entries of an agent whose effect lasts."""

from typing import Final

from gridquorum.client import SubmitResult, VerifiedRow
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Fallback, Payload, SolveRequest
from gridquorum.protocol.payments import Tariff

# By type of payload: its name, and the effect of its rejection.
_DESCRIPTIONS: Final[dict[type, tuple[str, str]]] = {
    SolveRequest: ("solve request", "its changed inputs wait for the next solve"),
    Tariff: ("tariff", "corrections and bills lack its latest limits and prices"),
    Fallback: ("fallback", "a solve without its bid lacks its latest forecast"),
}


class Rejections:
    """A rejection ends with the next saved entry of its type. That of a request also ends with a new plan."""

    def __init__(self) -> None:
        self._by_type: dict[type, tuple[int, Reason]] = {}

    def record_result(self, payload: Payload, result: SubmitResult) -> None:
        """`payload` is the latest one of its type."""
        if result.rejection is None or result.is_saved:
            self._by_type.pop(type(payload), None)
        elif type(payload) in _DESCRIPTIONS:
            self._by_type[type(payload)] = result.height, result.rejection

    def list_problems(self, verified: VerifiedRow | None) -> list[Problem]:
        """`verified` is the site's latest row."""
        schedule = verified.header.outcome.schedule if verified and not verified.row.is_held else None
        causes = [
            f"height {height} rejected this site's {_DESCRIPTIONS[kind][0]} as {reason.name.lower()}, "
            f"so {_DESCRIPTIONS[kind][1]}"
            for kind, (height, reason) in self._by_type.items()
            if not (kind is SolveRequest and schedule and schedule.height > height)
        ]
        return [Problem(ProblemCode.ENTRY_REJECTED, "; ".join(causes))] if causes else []
