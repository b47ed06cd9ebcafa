# A site that had been paid out was asked for collateral again

**Found by** the operator tester, a model.

**How it showed.** A later case on its former feeder made `account` show 500 to pay.

**Cause.** Each bill derived the release from the cases that were open then.

**Fix.** A release is final.

**Cost.** None.

**Test.** `tests/membership/test_forced_costs.py`: `test_case_that_opens_after_a_final_bill_requires_no_collateral`.
