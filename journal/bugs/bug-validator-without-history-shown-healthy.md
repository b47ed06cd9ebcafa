# The gateway called a validator healthy that lacked history

**Found by** the operator tester, a model, by reading.

**How it showed.** The dashboard and `gridquorum_validator_healthy` contradicted `validator status`. An operator who relied on them could [replace the next disk too early](bug-rolling-wipe-loses-history.md).

**Cause.** The condition ignored the report's `catching_up`.

**Fix.** Such a validator has the condition `lacks_history`. Its vote still counts towards the tolerable failures.

**Cost.** None.

**Test.** `test_condition_follows_the_report` in `tests/gateway/test_health.py`.
