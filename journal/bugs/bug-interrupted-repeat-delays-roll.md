# An interrupted repeat delayed a roll

**Found by:** the tester of the solves' fixes, a model.

**Symptom:** A halt interrupted the repeat of an overdue solve, and ended just before a quarter-hour. The roll began 25 s late.

**Cause:** The solve started again as an ordinary one, which gives way to no other. It also lost the search and the ranges that it had taken over.

**Fix:** It starts again as a repeat, unless a site has requested a solve meanwhile.

**Cost:** None.

**Test:** `tests/market/test_solve.py`, `test_repeat_that_a_halt_interrupts_still_gives_way_to_the_roll`.
