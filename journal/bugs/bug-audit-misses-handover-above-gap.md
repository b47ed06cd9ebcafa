# The audit called an honest ledger invalid

**Found by** the operator tester, a model.

**How it showed.** All validators had moved an old segment, so one with a new disk lacked it. After a later replacement of a validator, `audit --from-height` of that disk printed `INVALID`, and `--compare` with it exited 2.

**Cause.** The audit finds handovers and upgrades by bisection. It skipped moved segments, but took a block that was absent without a marker for one of a later epoch or release.

**Fix.** Both searches use the next readable header, and skip absent segments whole (`LedgerCopy.read_next_field`).

**Cost.** None.

**Limits.** While a validator is still fetching a handover's own block, the heights above it cannot be verified from its directory.

**Test.** `tests/audit/test_handovers.py`.
