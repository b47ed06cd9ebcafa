# An idle meter hid a theft on its feeder

**Found by** a review of the fix for [departed sites](bug-departed-site-held.md).

**How it showed.** A bypass of 50 kWh in each of 12 intervals opened no case, beside loads of about 100 kWh. One site of the feeder had drawn nothing since its first reading.

**Cause.** A resolution is inferred from a register's first value and its steps. Without a step it was that value, up to one hour at the rating, and the gap checks allowed that much for rounding.

**Fix.** A divisor above that limit counts for at most 1,000 times its common divisor with 1 MWh (`register_checks.py`).

**Limits.** Until its first step, a meter still counts as coarse if its value is in whole kWh, or is below one hour at its rating. A coarse meter can have the same readings.

**Test.** `tests/market/test_honest_members.py`, `test_idle_meter_hides_no_bypass_on_its_feeder`.
