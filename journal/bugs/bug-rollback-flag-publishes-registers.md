# A flag published a meter's registers

**Found by:** The guards tester, a model.

**Symptom:** After a meter's reset, every member read three of its register values in a header.

**Cause:** The flag `meter_rollback` had them among its numbers.

**Fix:** It names only the register. Its heights lead those who may read blocks to the readings.

**Test:** `tests/market/test_metering.py`, `test_rollback_suspends_the_meter_until_a_rebase`.

**Cost:** The dashboard no longer shows the two values. Flags that are already on a ledger keep them.
