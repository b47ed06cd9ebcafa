# A correction takes stored energy that later rows need (open)

**Found by:** the core tester, a model.

**Symptom:** A battery had just enough energy to keep its feeder's limit for four hours. After it had covered a load step, none of the next six rolls was published.

**Cause:** A single-interval correction keeps the current limit with all the energy in reach. The later intervals are then really infeasible, and no schedule may pass a limit.

**Why it is open:** The step's energy exceeds what the feeder and the battery can supply, so the limit is passed either now or later. Reserving the energy would [leave a large overload beside a charged battery](bug-correction-gives-up-beside-battery.md). No rule keeps both the current limit and the later plans.

**Test:** `tests/market/test_correction_retries.py`, `test_rolls_continue_after_a_correction_has_drained_a_battery`, expected to fail.
