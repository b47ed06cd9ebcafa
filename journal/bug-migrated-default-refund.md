# A default from release 0.2.0 is refunded by estimated shares (open)

**Found by** the operator tester, a model.

**How it showed.** Two members each bore 230 of a default under 0.2.0, and one of them left. The defaulter paid
after the upgrade. The leaver got 2 back, and the other 458.

**Cause.** The migration weighed the shares by the energy of the uncleared periods. The default was shared by
that of a cleared one, which 0.2.0 drops.

**Partial fix.** A member that left in the uncleared periods counts with its mean power before that, and one
that joined in them gets nothing. A member whose load has changed, or that left earlier, still gets a wrong share.

**Why no exact fix.** Clearing takes each share from the deposit at once, and leaves the open period's amounts
unchanged. A deposit also depends on payments of any size, so the state has no trace of the share. Only the
bills show it. A migration cannot read those: a validator may have moved them or started from a snapshot, and
all validators must compute the same state.

**Not chosen.** Keeping the recovery in the default fund would refund nobody. Refusing the upgrade until all
arrears are paid would let a defaulter block it.

**Cost.** None.

**Tests.** In `tests/fixtures/test_money_migration.py`: `test_member_that_left_after_a_default_gets_its_refund`,
`test_member_that_joined_after_a_default_gets_no_refund`, and, expected to fail,
`test_member_whose_load_fell_after_a_default_gets_its_refund`.
