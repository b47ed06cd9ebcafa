# A default from release 0.2.0 raises others' collateral for one period

**Found by** the operator tester, a model.

**How it showed.** Under 0.2.0, a member's share of a default exceeded its deposit by 1,300, and the district upgraded within that period. Its next invoice required 3,560 of collateral instead of 960.

**Cause.** The migration takes the open period's total, less held money, as recurring. That total includes the uncollected share, and penalties too.

**Why no migration can fix it.** The state of 0.2.0 has only the total, and [a migration cannot read the bills](bug-migrated-default-refund.md).

**Not chosen.** Subtracting the estimated share of the arrears is wrong whenever the default is older than the open period, or the deposit covered the share, and would then leave real debts unsecured. Too much collateral stays the member's money, and can be paid out after the next invoice.

Measuring the recurring bills only from the upgrade on needs no entry, but a period with a few hours left would then set a month's collateral.

**Closed.** `member propose earlier-defaults` sums the period's recurring lines, and an adjustment states the rest of each total as nonrecurring. It has to apply before the period closes.

**Test.** `test_share_of_a_default_from_before_the_upgrade_needs_no_collateral` in `tests/fixtures/test_earlier_defaults.py`.
