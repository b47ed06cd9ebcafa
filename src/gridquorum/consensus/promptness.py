"""Whether a leader proposes soon after this validator could have.

The pacemaker must allow for the slowest collection of bids, since one honest complaint and f faulty ones end
a term. A leader can use that time in every round. This stricter measure only yields reports, of late rounds
that follow others. It takes a quorum of reports on one round to end a term: those validators had
acknowledged all its bids, so an honest leader would have proposed.

A relay that is late for the leader alone can have an honest one reported, and so can an overloaded network.
Each term that ends with a report therefore doubles the tolerance, until the rounds show that it is too wide.
"""

from typing import Final

MIN_TOLERANCE_MS: Final = 10.0
# In tolerances: the most that a round adds to the leader's excess and repays, and the limit of that excess.
MAX_CHARGE: Final = 0.6
MAX_REFUND: Final = 0.125
MAX_EXCESS: Final = 1.0
# By then the tolerance exceeds the pacemaker's own limits.
MAX_SCALE: Final = 64


class PromptnessMonitor:
    def __init__(self) -> None:
        # When the leader's latest proposal arrived.
        self.proposal_ms = 0.0
        # The part of the latest block's work that has preceded its prediction.
        self.precheck_ms = 0.0
        # The view of this term's latest round if this validator reports it as late, or else 0.
        self.late_view = 0
        self._excess = 0.0
        self._scale = 1
        # Whether every judged round of this solve would have been prompt at half of the scale.
        self._is_scale_needless: bool | None = None

    def get_tolerance_ms(self, round_trip_ms: float, work_ms: float) -> float:
        """The acknowledgements and the proposal take a round trip, and may wait behind a predicted block."""
        prediction_ms = max(work_ms - self.precheck_ms, 0.0)
        return self._scale * (MIN_TOLERANCE_MS + 1.5 * round_trip_ms + prediction_ms / 2)

    def record_round(self, view: int, delay_ms: float, tolerance_ms: float) -> None:
        charge = min(max(delay_ms / tolerance_ms - 1, -MAX_REFUND), MAX_CHARGE)
        self._excess = min(max(self._excess + charge, 0.0), MAX_EXCESS + MAX_CHARGE)
        self.late_view = view if charge > 0 and self._excess > MAX_EXCESS else 0
        self._is_scale_needless = self._is_scale_needless is not False and 2 * delay_ms <= tolerance_ms

    def end_term(self) -> None:
        if self._excess > MAX_EXCESS:
            self._scale = min(2 * self._scale, MAX_SCALE)
        self.late_view, self._excess = 0, 0.0

    def end_solve(self) -> None:
        if self._is_scale_needless:
            self._scale = max(self._scale // 2, 1)
        self._is_scale_needless = None
