# One validator could make `statement` reject a correct bill

**Found by** the core tester, a model.

**How it showed.** A validator that listed no entries caused differences and exit code 1.

**Cause.** One validator's list counted as complete.

**Fix.** After a difference, the readings are read again from more validators than may be Byzantine.

**Cost.** A statement with a real difference takes up to 12 times the reads with 31 validators.

**Test.** `tests/audit/test_statement.py`: `test_validator_that_omits_readings_causes_no_difference`.
