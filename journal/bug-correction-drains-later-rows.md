# A correction takes stored energy that later rows need (open)

**Found by:** the core tester, a model.

**Symptom:** A battery had just enough energy to keep its feeder's limit for four hours. After it had covered a load step, none of the next six rolls was published.

**Cause:** A single-interval correction keeps the current limit with all the energy in reach. The later intervals are then really infeasible, and no schedule may pass a limit.

**Why it is open:** The step's energy exceeds what the feeder and the battery can supply, so the limit is passed either now or later. Reserving the energy would [leave a large overload beside a charged battery](bug-correction-gives-up-beside-battery.md). No rule keeps both the current limit and the later plans.

In the test, the load passes the limit by 206 kWh before the battery can charge again, and the battery holds 180 kWh. So either the current interval passes the limit,
which `test_battery_that_later_intervals_need_still_keeps_the_current_limit` forbids for the same loads, or a later one does, and the brief then allows no schedule.
Where a later interval has any other relief, the correction plans the whole day and the rolls go on (`tests/market/test_random_districts.py`).

**Test:** `tests/market/test_correction_retries.py`, `test_rolls_continue_after_a_correction_has_drained_a_battery`, expected to fail.
