# `statement --from` omitted the case that held its money

**Found by** the operator tester, a model.

**How it showed.** The earnings were held, and no flag was listed.

**Cause.** It read flags only from the period's first height.

**Fix.** If the bills show a case and the period has none, it reads back to the latest one that was open.

**Cost.** Further earlier cases, and one that moves no money in the period, are not listed.

**Test.** `tests/audit/test_statement_readings.py`: `test_case_that_opened_before_the_period_is_listed`.
