"""Collateral calls, which bound a member's uncovered debt by the bills of one period.

An unpaid invoice shows only after its period, payment term and grace, and its site draws all that time. So
several times a period each site's debt beyond its deposit is called, and is due by the next call.
"""

from typing import Annotated, Final

import numpy as np

from gridquorum.market.core.columns import BY_SITE
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import BillingParameters
from gridquorum.protocol.units import DAY_MS, Int64Array

# A debt spans at most two calls. The third leaves time to record the payments that were due.
CALLS_PER_PERIOD: Final = 3
# No reversal exceeds this, since no deposit does.
MAX_EARLIER_MICROS: Final = 1 << 60


class Calls(Record, frozen=True):
    # The current call, and the part of it that an earlier call had already asked for. Earnings reduce both.
    issued_micros: Annotated[Int64Array, BY_SITE]
    carried_micros: Annotated[Int64Array, BY_SITE]
    # Since the call. They are kept apart from it, because a later batch may reverse them.
    receipts_micros: Annotated[Int64Array, BY_SITE]
    # Their highest sum. A reversal may concern an older receipt, so what it adds gets the next call's time.
    max_receipts_micros: Annotated[Int64Array, BY_SITE]
    # The sum of those before the call and after the last call with such a reversal, up to MAX_EARLIER_MICROS.
    earlier_receipts_micros: Annotated[Int64Array, BY_SITE]
    due_ms: int = 0

    @property
    def called_micros(self) -> Int64Array:
        return np.asarray((self.issued_micros - self.receipts_micros).clip(0))

    @property
    def unpaid_micros(self) -> Int64Array:
        """The part of the call that is late after `due_ms`."""
        return np.asarray((self.issued_micros - self.max_receipts_micros).clip(0))

    @property
    def overdue_micros(self) -> Int64Array:
        return np.asarray((self.carried_micros - self.max_receipts_micros).clip(0))


def advance_calls(
    parameters: BillingParameters,
    calls: Calls,
    payments_micros: Int64Array,
    uncovered_micros: Int64Array,
    time_ms: int,
    issue_ms: int,
    complete_until_ms: int,
) -> Calls:
    """`payments_micros` is since the last bills, and `uncovered_micros` is each debt beyond its deposit.

    `time_ms` is the end of the billed interval, and `issue_ms` is when its bills appear.
    """
    receipts_micros = (calls.receipts_micros + payments_micros).clip(0)
    issued_micros = np.minimum(calls.issued_micros, uncovered_micros + receipts_micros).clip(0)
    carried_micros = np.minimum(calls.carried_micros, issued_micros)
    # A reversal of exactly the receipts since the call concerns those, unless it could be of earlier ones.
    earlier_micros = calls.earlier_receipts_micros
    is_undone = (calls.max_receipts_micros + payments_micros == 0) & (earlier_micros < -payments_micros)
    max_receipts_micros = np.maximum(calls.max_receipts_micros * ~is_undone, receipts_micros)
    calls = Calls(
        issued_micros, carried_micros, receipts_micros, max_receipts_micros, earlier_micros, calls.due_ms
    )
    # Only a record that is complete past the due date shows that a call is unpaid.
    if calls.due_ms > (complete_until_ms if calls.unpaid_micros.any() else time_ms):
        return calls
    # An empty call must not postpone the next one beyond the bills that a halt has delayed.
    start_ms = issue_ms if (uncovered_micros > 0).any() else time_ms
    due_ms = start_ms + parameters.period_day_count * DAY_MS // CALLS_PER_PERIOD
    zeros = np.zeros_like(receipts_micros)
    issued_micros = uncovered_micros.clip(0)
    earlier_micros = (earlier_micros + max_receipts_micros).clip(max=MAX_EARLIER_MICROS)
    # Otherwise a site whose every payment is reversed would get the next call's time for ever.
    earlier_micros *= max_receipts_micros == receipts_micros
    return Calls(issued_micros, calls.unpaid_micros, zeros, zeros, earlier_micros, due_ms)
