# Corrections counted earlier scarce intervals again

**Found by** the solves tester, a model.

**How it showed.** The cap fell after 5 scarce intervals instead of 16.

**Cause.** All columns of an amended plan could fix a cap, including the settled ones.

**Fix.** Only traded intervals fix a cap, or count towards a flagged site's penalty.

**Cost.** None.

**Test.** `tests/market/test_rent.py`: `test_single_interval_correction_counts_only_its_own_interval_as_scarce`.
