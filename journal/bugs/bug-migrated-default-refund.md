# A default from release 0.2.0 is refunded by estimated shares

**Found by** the operator tester, a model.

**How it showed.** Two members each bore 230 of a default under 0.2.0, and one of them left. The defaulter paid
after the upgrade. The leaver got 2 back, and the other 458.

**Cause.** The migration weighed the shares by the energy of the uncleared periods. The default was shared by
that of a cleared one, which 0.2.0 drops.

**Partial fix.** A member that left in the uncleared periods counts with its mean power before that, and one
that joined in them gets nothing. A member whose load has changed, or that left earlier, still gets a wrong share.

**Why no migration can fix it.** Clearing takes each share from the deposit at once, and leaves the open period's amounts
unchanged. A deposit also depends on payments of any size, so the state has no trace of the share. Only the
bills show it. A migration cannot read those: a validator may have moved them or started from a snapshot, and
all validators must compute the same state.

**Not chosen.** Keeping the recovery in the default fund would refund nobody. Refusing the upgrade until all
arrears are paid would let a defaulter block it.

**Closed.** An entry can carry what a migration cannot read. `member propose earlier-defaults` follows the arrears
and the `default` lines through all bills, refunds each recovery by the true shares, and proposes the difference
from the billed refunds as an adjustment. Correcting the stored shares instead would need no second run after each
recovery, but a district of 0.2.0 first runs 0.3.0, which may already have refunded.

**Limit.** If one interval both recovers arrears and writes off new ones, a site has one line for both. That refund
counts as right.

**Tests.** `tests/fixtures/test_earlier_defaults.py`, and the tests of members that left or joined in
`tests/fixtures/test_money_migration.py`.
