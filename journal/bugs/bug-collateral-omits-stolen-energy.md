# A convicted thief's collateral omitted the stolen energy

**Found by** the bills tester, a model. The fix for [released collateral](bug-refund-releases-collateral.md) had introduced it.

**How it showed.** A thief needed 1,000 as collateral, although it drew 1,920 in a payment term.

**Cause.** `restitution` counted as a line that does not recur, but it pays for energy that the site drew.

**Fix.** It counts again (`clearing.py`).

**Cost.** Restitution for several periods raises the thief's collateral for one period as if it were for one.

**Test.** `tests/market/test_clearing.py`, `test_required_collateral_includes_stolen_energy`.
