# A correction after a day of failed solves crashed every validator

**Found by:** the solves tester, a model.

**Symptom:** A generator that the import limit needs stayed out for over 24 hours. The next day's correction raised
`IndexError` in every validator.

**Cause:** A correction in interval i publishes the intervals up to i + 95, but the position of i + 96 remains from the
roll before it. A single-interval correction of i + 96 then wrote past the end of the plan in `amend_plan`.

**Fix:** `amend_plan` moves the horizon so that it contains the amended interval, in either direction. An amendment also
no longer depends on a warm start being present, without which it would have published rows of 0.

**Rejected or failed:** Opening no correction there would also end the crash, but would leave the limit unprotected.

**Cost:** None.

**Test:** `tests/market/test_long_outages.py`: one test of this case, and a seeded one of three days of outages, silent
agents, load steps and halts. Both raised the error before the fix.
