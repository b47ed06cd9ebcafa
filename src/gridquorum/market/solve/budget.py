"""The time of one solve. Its three deadlines follow from when its trigger became due.

    start                search deadline         due        balance deadline    deadline
      |---- SEARCH ------------|------ BALANCE ---:-----------------|---- FINAL ----|

A plan is *due* half a timeout after its trigger. The search ends early enough for the rounds that balance
its result, at the pace of the latest rounds. Until the balance deadline, rounds may await a lagging site.
After it, the others balance without that site. At the deadline, the solve fails.

A solve that nothing waits for, or that had to give up a constraint, is not *urgent* and is due later.
journal/solve-time-budget.md has the evidence for the constants.
"""

from enum import IntEnum
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

# In sixteenths of the timeout: from the trigger until the plan is due, if it is urgent and otherwise.
URGENT_SIXTEENTHS: Final = 8
DEFERRED_SIXTEENTHS: Final = 12
# From the start until the balance deadline.
BALANCE_SIXTEENTHS: Final = 14
# The longest wait of a trigger that shortens its own solve, which must still outlast a grace period.
MAX_WAIT_SIXTEENTHS: Final = 4
# Balancing a search that the deadline has ended takes about this many rounds.
BALANCE_ROUND_COUNT: Final = 6


class Stage(IntEnum):
    SEARCH = 0
    BALANCE = 1
    FINAL = 2


class Budget(Struct, frozen=True):
    """Retries and revisions share it."""

    start_ms: int
    timeout_ms: int
    # How long the trigger had been due at `start_ms`.
    wait_ms: int = 0
    is_urgent: bool = True

    @classmethod
    def create(cls, time_ms: int, timeout_ms: int, trigger_ms: int, is_urgent: bool) -> "Budget":
        """After a wait of a whole timeout, such as in a halt of the ledger, no solve could be in time."""
        wait_ms = (time_ms - trigger_ms) * (time_ms - trigger_ms < timeout_ms)
        return cls(time_ms, timeout_ms, min(wait_ms, timeout_ms * MAX_WAIT_SIXTEENTHS // 16), is_urgent)

    @property
    def due_ms(self) -> int:
        sixteenths = URGENT_SIXTEENTHS if self.is_urgent else DEFERRED_SIXTEENTHS
        return self.start_ms - self.wait_ms + self.timeout_ms * sixteenths // 16

    @property
    def deadline_ms(self) -> int:
        return self.start_ms + self.timeout_ms

    def defer(self) -> "Budget":
        return replace(self, is_urgent=False)

    def is_early(self, time_ms: int) -> bool:
        """Whether most of the time until the plan is due remains."""
        return 2 * time_ms < self.start_ms + self.due_ms

    def get_stage(self, time_ms: int, round_ms: int) -> Stage:
        """`round_ms` is the typical duration of the latest rounds."""
        if time_ms + BALANCE_ROUND_COUNT * round_ms < self.due_ms:
            return Stage.SEARCH
        is_balancing = time_ms < self.start_ms + self.timeout_ms * BALANCE_SIXTEENTHS // 16
        return Stage.BALANCE if is_balancing else Stage.FINAL
