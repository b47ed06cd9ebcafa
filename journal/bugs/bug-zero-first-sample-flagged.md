# A first sample of zeros became the base

**Found by** the clients tester, a model.

**How it showed.** Every true reading was refused, and after 90 minutes the meter was suspended.

**Cause.** Any first reading was believed.

**Fix.** A new meter does start at 0, so zeros stay acceptable. If a market has only read 0, and two consistent readings cannot follow that, the second becomes the base.

**Cost.** The time up to that reading is billed as scheduled.

**Test.** `tests/market/test_honest_meters.py`, `test_zeros_before_the_first_value_are_no_base`.
