"""The state of a search, and its input from each round. `search.py` and `proofs.py` change it."""

from enum import Enum, auto
from functools import cached_property
from typing import Final

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.certificate import SiteRegrets, Tolerances
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.market.exchange.standing import AskedRows, StandingSites
from gridquorum.market.exchange.update import Exchange, Observation
from gridquorum.market.solve.errors import SolveError
from gridquorum.market.solve.grid_offer import GridOffer
from gridquorum.protocol.units import Int64Array

# A search of this many steps asks all sites more often, and is not repeated for a price reset.
LONG_STEP_COUNT: Final = 80


class Phase(Enum):
    SEARCHING = auto()
    CLOSING = auto()
    BALANCING = auto()


class Verdict(Enum):
    CERTIFIED = auto()
    PROVISIONAL = auto()
    INFEASIBLE = auto()
    # Like INFEASIBLE, but the steps have reached their minimum before the bids proved that.
    UNCONVERGED = auto()


class RoundInput(Struct, frozen=True):
    """A closed round. Arrays are by site. A site that it did not ask counts as accepted."""

    round: int
    # The round that the site's last accepted bid answers, or 0; and whether this round has accepted it.
    answered_rounds: Int64Array
    is_accepted: Mask
    is_late: Mask
    # A held site keeps its row, and takes no share of the imbalance.
    is_held: Mask
    # The held sites whose bids are rejected, so that no round needs to ask them.
    is_contained: Mask
    # The grid connection, while its offer answers for its electricity. Its heat is held.
    is_at_offer: Mask
    # The sites that make a plan provisional if they are held, and their answers could change its prices.
    is_awaited: Mask
    # Whether the search may end. While it may not, its steps are not counted.
    may_close: bool
    is_past_deadline: bool
    history: AnswerHistory
    # The held sites whose last bids stand, and count in the certificate; see `renewals.py`.
    detached_sites: tuple[int, ...] = ()
    # By silent site whose row is older than the first prices: the prices that it last suited.
    denier_prices: dict[int, Int64Array] = field(default_factory=dict)
    grid_offer: GridOffer | None = None
    is_correction: bool = False


class Proof(Struct, frozen=True):
    """The bids that have passed tests 1 to 3 of `exchange/certificate.py`."""

    tolerances: Tolerances
    step_count: int
    # By site.
    power_w: Int64Array
    is_tested: Mask
    # By zone, as in `Observation`.
    imbalance_w: Int64Array
    is_exhausted: Mask
    # The held sites that could change the prices.
    deniers: tuple[int, ...]
    # As it was then.
    search: "Search"


class Evaluation(Struct, frozen=True):
    """What `open_round` needs of the round before it."""

    input: RoundInput
    # None if the rows or the problem have changed since.
    observation: Observation | None
    step_scale: int
    needs_full_round: bool
    # Of all sites; None unless the round has tested them.
    site_regrets: SiteRegrets | None = None
    # Whether the bids of all sites pass tests 1 and 2.
    are_bids_optimal: bool = False
    # Whether they fail at prices that have settled.
    needs_renewal: bool = False
    # By detached site whose bid could change the result: as in `SiteRegrets`.
    outdated_ranks: dict[int, int] = field(default_factory=dict)
    # The detached sites whose answers are all that the search lacks.
    blocking_sites: tuple[int, ...] = ()
    # By market and interval: the prices that `price_reset.py` resets.
    is_reset: Mask | None = None
    # By zone: the prices from which the search continues there.
    reset_prices: Int64Array | None = None
    # After a failed closing: the search before it, whose next requests are still due.
    resumed: "Search | None" = None


class Search(Struct, frozen=True, dict=True):
    # The asked sites, sorted. `exchange` and `answers` have one row for each.
    sites: Int64Array
    exchange: Exchange
    answers: Answers
    # What the vectors of all sites are to sum to.
    target_w: Int64Array
    # By site and market: the largest supply and draw that it may bid.
    limits_w: Int64Array
    balance_tolerance_w: int
    has_shared_limit: bool
    uses_active_sets: bool
    is_cold: bool
    first_round: int
    # The district's prices at which the imbalance last changed its sign, or else its first ones.
    reversal_prices: Int64Array
    # By zone: the prices of the first round, and those to publish once a round has closed.
    first_prices: Int64Array
    prices: Int64Array | None = None
    # The duality gap of the round that gave them, in percent of the certificate's limit on the regrets.
    gap_percent: int = 0
    phase: Phase = Phase.SEARCHING
    # None in a full round.
    standing: StandingSites | None = None
    # The evaluated rounds since the last full one, and the bids that they have asked for.
    active_round_count: int = 0
    active_bid_count: int = 0
    # The steps so far, the round of the last one, and the steps of an earlier search that this one resumes.
    # A discarded bid changes the problem, and makes the last the negative of the steps until then.
    step_count: int = 0
    step_round: int = 0
    resumed_step_count: int = 0
    # The steps since the last pause in them.
    consecutive_step_count: int = 0
    # By zone: the lower limit for test 3 that failed closings have left.
    max_imbalance_w: Int64Array | None = None
    # In a warm search, the imbalance after the first round.
    first_imbalance_w: Int64Array | None = None
    # See `price_reset.measure_limited_flows`.
    first_flow_w: Int64Array | None = None
    # The imbalance that the exchange leaves; None until `price_reset.py` has been applied.
    slack_w: Int64Array | None = None
    proof: Proof | None = None
    # Whether it had converged in the last round, and only waits for a held site.
    is_idle: bool = False
    # The rest is set from `evaluate_round` until `open_round`.
    evaluation: Evaluation | None = None
    verdict: Verdict | None = None
    # By zone: the sign of each imbalance or overload that remains at the maximum price; None without any.
    failing_signs: Int64Array | None = None

    @property
    def site_count(self) -> int:
        return len(self.limits_w)

    @property
    def uses_secants(self) -> bool:
        """In smaller districts they have not been shown to be safe; see journal/secants.md."""
        return self.uses_active_sets

    @property
    def rows(self) -> AskedRows:
        return AskedRows(self.sites, self.exchange, self.answers, self.standing)

    @property
    def asked_target_w(self) -> Int64Array:
        return self.target_w if self.standing is None else self.target_w - self.standing.total_w

    @cached_property
    def imbalance_w(self) -> Int64Array:
        imbalance_w: Int64Array = self.answers.total_w - self.asked_target_w
        return imbalance_w

    def get_evaluation(self) -> Evaluation:
        if self.evaluation is None:
            raise SolveError("search.evaluation is None: evaluate_round must precede this call")
        return self.evaluation

    def replace_rows(self, rows: AskedRows) -> "Search":
        return replace(
            self, sites=rows.sites, exchange=rows.exchange, answers=rows.answers, standing=rows.standing
        )

    def find_excesses(self) -> Int64Array:
        """Return what rules out publishing: in zone 0 the imbalance, and in the others their overloads."""
        zones, answers = self.exchange.zones, self.answers
        excess_w = zones.find_overloads(zones.split_total(answers.total_w, answers.power_w))
        excess_w[0] = self.imbalance_w * (np.abs(self.imbalance_w) > self.balance_tolerance_w)
        return excess_w
