# A statement omitted a case's flag without saying so

**Found by:** the operator tester, a model.

**Symptom:** After every validator had moved the segment with an open case's flag, `statement` showed held money and no
flag. The dashboard said that it had not read the flag "yet".

**Cause:** The search for an earlier flag ignored its read error.

**Fix:** The statement names the height that nobody serves, and both name the remedy. The flag itself needs
`restore-segments`, as any [moved height](../../docs/promises.md) does. Keeping such segments was rejected, since an open case
could then keep a disk full.

**Cost:** None.

**Test:** `tests/audit/test_statement_readings.py`, `test_case_that_opened_before_the_period_is_listed`.
