# An error in a solve would have halted the ledger

**Found by** the design reviewer, a model, by reading. No input is known to cause one.

**Cause.** `market/solve` raised `ValueError` where its own invariants failed, and nothing caught it. Every validator would have ended at the same block, also after a restart.
Nothing checked the final plan either, which publication still changes after the search has judged it.

**Fix.** Those errors are a `SolveError`, which fails the solve with the cause `error`, names no site and charges nobody. `plan_checks.py` sums the final rows again, and raises it for an imbalance, a passed bound or a passed feeder limit.

**Rejected.** Catching `ValueError` or `Exception` would also cover an unforeseen bug. But the block's signature checks run inside a round, and an error of one machine would then split the replicas.
So an unforeseen exception still ends the validator.

**Cost.** A new value of `FailureCause`, and four passes over the rows for each publication.

**Tests.** `tests/market/test_solve_errors.py` plants five defects.
