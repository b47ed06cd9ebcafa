# A hold from release 0.2.0 raised the collateral after its release

**Found by** the bills tester, a model. The fix for [released collateral](bug-refund-releases-collateral.md) had introduced it.

**How it showed.** An honest site's hold was released after the upgrade. It needed 45,910 as collateral instead of 44,110.

**Cause.** The migration counted the hold as recurring, while its release did not count.

**Fix.** The migration subtracts the held money (`step_2/money.py`).

**Cost.** Release 0.2.0 did not record when money was held. A hold from an earlier period is subtracted too, which lowers that site's collateral for one period, at most to its base.

**Test.** `tests/fixtures/test_money_migration.py`, `test_money_that_was_held_before_the_upgrade_needs_no_collateral`.
