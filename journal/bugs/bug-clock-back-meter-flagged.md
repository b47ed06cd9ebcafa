# A clock that was set back by an hour suspended its meter

**Found by** the clients tester, a model.

**How it showed.** After the repeated hour, the register was an hour of energy ahead. About 100 minutes later the site was flagged `meter_rollback`.

**Cause.** Only a step of 16 minutes excused an early advance.

**Fix.** An advance is excused if a setback of up to 14 hours explains it. It is believed once the rating allows it.

**Cost.** A lasting upward jump of up to 14 hours at the rating is now billed in the end, and found by the gap checks, instead of suspending the meter.

**Test.** `tests/market/test_honest_meters.py`, `test_clock_that_is_set_back_by_hours_loses_no_energy`.
