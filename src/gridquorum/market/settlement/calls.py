"""Collateral calls, which bound a member's uncovered debt by the bills of one period.

An unpaid invoice shows only after its period, payment term and grace, and its site draws all that time. So
several times a period each site's debt beyond its deposit is called, and is due by the next call.

A reversal does not name its receipt. It may concern one from before the call, which the site has then relied
on, so what it adds gets the next call's time to pay. A site has that grace once in a period, and not
for a call that it has paid late.
"""

from typing import Annotated, Final

import numpy as np
from msgspec.structs import replace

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
    # The same with the reversals that have had the grace.
    max_receipts_micros: Annotated[Int64Array, BY_SITE]
    # The sum of those before the call, up to MAX_EARLIER_MICROS. No more can have the grace.
    earlier_receipts_micros: Annotated[Int64Array, BY_SITE]
    # From when a reversal has the grace again.
    next_grace_ms: Annotated[Int64Array, BY_SITE]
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
    period_ms = parameters.period_day_count * DAY_MS
    calls = _add_payments(calls, payments_micros, uncovered_micros, time_ms, period_ms)
    # Only a record that is complete past the due date shows that a call is unpaid.
    if calls.due_ms > (complete_until_ms if calls.unpaid_micros.any() else time_ms):
        return calls
    # An empty call must not postpone the next one beyond the bills that a halt has delayed.
    start_ms = issue_ms if (uncovered_micros > 0).any() else time_ms
    zeros = np.zeros_like(payments_micros)
    earlier_micros = (calls.earlier_receipts_micros + calls.receipts_micros).clip(max=MAX_EARLIER_MICROS)
    due_ms = start_ms + period_ms // CALLS_PER_PERIOD
    issued_micros = uncovered_micros.clip(0)
    return Calls(
        issued_micros, calls.unpaid_micros, zeros, zeros, earlier_micros, calls.next_grace_ms, due_ms
    )


def _add_payments(
    calls: Calls, payments_micros: Int64Array, uncovered_micros: Int64Array, time_ms: int, period_ms: int
) -> Calls:
    reversed_micros = (-payments_micros).clip(0)
    has_grace = (time_ms >= calls.next_grace_ms) & (calls.carried_micros == 0)
    graced_micros = np.minimum(reversed_micros, calls.earlier_receipts_micros) * has_grace
    receipts_micros = (calls.receipts_micros + payments_micros).clip(0)
    # A reversal beyond the receipts since the call concerns an earlier call, which is past its due date.
    late_micros = (reversed_micros - graced_micros - calls.receipts_micros).clip(0)
    issued_micros = np.minimum(calls.issued_micros + late_micros, uncovered_micros + receipts_micros).clip(0)
    is_grace_used = (graced_micros > 0) & (uncovered_micros > 0)
    return replace(
        calls,
        issued_micros=issued_micros,
        carried_micros=np.minimum(calls.carried_micros + late_micros, issued_micros),
        receipts_micros=receipts_micros,
        max_receipts_micros=np.maximum(
            calls.max_receipts_micros - reversed_micros + graced_micros, receipts_micros
        ),
        next_grace_ms=np.where(is_grace_used, time_ms + period_ms, calls.next_grace_ms),
    )
