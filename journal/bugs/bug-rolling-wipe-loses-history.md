# Wiping the validators in turn lost a confirmed reading

**Found by** the history tester, a model.

**How it showed.** On a ledger of 4,000 blocks, each validator was wiped after `status --wait 120` had passed for the one before. `statement` and `audit` then failed on all four.

**Cause.** The same as in [the rolling disk replacement](bug-rolling-disk-replacement.md): the status did not show the missing history.

**Fix.** See there.

**Cost.** See there.

**Test.** `tests/simulator/test_backfill.py`, `test_disks_that_are_replaced_whenever_all_are_healthy_lose_no_block`.
