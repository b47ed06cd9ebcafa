"""Where a round's time goes, as one validator sees it."""

from enum import Enum, StrEnum, auto

from gridquorum.network.clock import Clock


class Stage(StrEnum):
    """Events of a round, in order. A stage's time is that since the previous event."""

    BATCH = "bids_relayed"
    COLLECTION = "bids_collected"
    PREDICTION = "executed_ahead"
    PROPOSAL = "proposal_received"
    EXECUTION = "executed"
    NOTARIZE_VOTE = "notarize_sent"
    NOTARIZATION = "notarized"
    FINALIZE_VOTE = "finalize_sent"
    FINALIZATION = "finalized"


class Work(Enum):
    FETCH = auto()
    PRECHECK = auto()
    EXECUTION = auto()
    SYNC = auto()


class StageTimes:
    def __init__(self, clock: Clock) -> None:
        self.round_count = 0
        self.totals_ms = dict.fromkeys(Stage, 0.0)
        self._clock = clock
        self._start_ms = clock.get_monotonic_ms()
        self._marks_ms: dict[Stage, float] = {}
        self._work_ms = dict.fromkeys(Work, 0.0)

    @property
    def work_ms(self) -> float:
        """The prechecks, one fetch, one execution and two syncs; not those of every failed view."""
        return sum(self._work_ms.values()) + self._work_ms[Work.SYNC]

    @property
    def precheck_ms(self) -> float:
        """The part of `work_ms` that is done in short jobs, so that no message waits behind it."""
        return self._work_ms[Work.PRECHECK]

    def mark(self, stage: Stage) -> None:
        """Ignore a late batch, and a collection that has been marked."""
        is_collecting = Stage.COLLECTION not in self._marks_ms and Stage.PROPOSAL not in self._marks_ms
        if is_collecting or stage not in (Stage.BATCH, Stage.COLLECTION):
            self._marks_ms[stage] = self._clock.get_monotonic_ms()

    def record_work(self, kind: Work, start_ms: float, share: float = 1.0) -> None:
        self._work_ms[kind] = max(self._work_ms[kind], share * (self._clock.get_monotonic_ms() - start_ms))

    def add_work(self, kind: Work, start_ms: float) -> None:
        self._work_ms[kind] += self._clock.get_monotonic_ms() - start_ms

    def finish_block(self, closes_round: bool) -> float:
        """Add a round to the totals, and return an upper estimate of this validator's work on the block."""
        self.mark(Stage.FINALIZATION)
        previous_ms, self._start_ms = self._start_ms, self._marks_ms[Stage.FINALIZATION]
        if closes_round:
            self.round_count += 1
            for stage in Stage:
                mark_ms = max(self._marks_ms.get(stage, previous_ms), previous_ms)
                self.totals_ms[stage] += mark_ms - previous_ms
                previous_ms = mark_ms
        self._marks_ms.clear()
        work_ms, self._work_ms = self.work_ms, dict.fromkeys(Work, 0.0)
        return work_ms
