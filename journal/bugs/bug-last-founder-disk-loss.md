# Every command failed after the last founder lost its disk

**Found by** the operator tester, a model.

**How it showed.** The last founder stayed at height 0, and its status advised waiting. Since the genesis names no other validator with a seat, no new client could connect.

**Cause.** The same as in [the lost disk after replacements](bug-lost-disk-after-replacements.md).

**Fix.** See there.

**Cost.** See there.

**Test.** `tests/deployment/test_live_successors.py`.
