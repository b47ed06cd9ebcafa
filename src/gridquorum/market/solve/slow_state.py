"""The state of a solve's exchange with its slow sites. `slow_exchange.py` changes it."""

from enum import Enum, auto

from msgspec import Struct

from gridquorum.market.exchange.response_model import ResponseModel
from gridquorum.market.solve.search_state import Search


class SlowMode(Enum):
    """Where the open round takes the slow sites' vectors from."""

    ASKED = auto()
    MODELLED = auto()
    STANDING = auto()


class SlowExchange(Struct, frozen=True):
    mode: SlowMode = SlowMode.ASKED
    # Of the latest rounds in a row with that mode.
    first_round: int = 1
    model: ResponseModel | None = None
    # Whether the search's last answers are predictions of `model`.
    has_predictions: bool = False
    # The requests that the slow sites have answered since the last attempt to balance around them.
    answer_count: int = 0
    latency_ms: int = 0
    # The least `Search.gap_percent` of their signed answers, or 0 before the first.
    min_gap_percent: int = 0
    # The sites that the open round awaits for an earlier request, and does not ask again.
    busy_sites: tuple[int, ...] = ()
    # While balancing around STANDING sites: the evaluated search that resumes if that fails.
    resumed: Search | None = None
