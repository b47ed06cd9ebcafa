# A second rollback raised no flag

**Found by** the gateway tester, a model.

**How it showed.** A meter was serviced and rolled back again while its first case was open. It was suspended without a flag, and the page showed a closed case.

**Cause.** A flag was dropped if its rule and party had an open case.

**Fix.** Each suspension opens its own case, with its own evidence and ruling.

**Cost.** A meter can have several open cases of one rule. Each needs a service record before it, which bounds their number.

**Test.** `tests/market/test_metering.py`, `test_second_rollback_opens_a_second_case_while_the_first_is_open`.
