# A correction takes stored energy that later rows need (open)

**Found by:** the core tester, a model.

**Symptom:** A battery had just enough energy to keep its feeder's limit for four hours. After it had covered a load step, none of the next six rolls was published.

**Cause:** A single-interval correction keeps the current limit with all the energy in reach. The later intervals are then really infeasible, and no schedule may pass a limit.

**Why it is open:** The step's energy exceeds what the feeder and the battery can supply, so the limit is passed either now or later. Reserving the energy would [leave a large overload beside a charged battery](bug-correction-gives-up-beside-battery.md). No rule keeps both the current limit and the later plans.

In the test, the load passes the limit by 206 kWh before the battery can charge again, and the battery holds 180 kWh. So either the current interval passes the limit,
which `test_battery_that_later_intervals_need_still_keeps_the_current_limit` forbids for the same loads, or a later one does, and the promises then allow no schedule.
Where there is other relief, a correction that plans the whole day uses it, and the rolls go on (`tests/market/test_random_districts.py`).

**A feasible case is fixed.** The corrections tester, a model, found it. Another site's missed heat rows made the correction plan a single interval, since its row exceeded its bid range. The battery then valued its energy
at the last prices, and undercut a process that could have been shed at 0.60. The rolls lacked 39 kW. Now a bid's first value alone may reach the expected mean (`BidTable.find_beyond_limits`),
so that correction plans the whole day. It plans one interval only if a whole day is infeasible, or if rolls already fail.

**Failed attempt:** A steeper cost for leaving the later rows. At 100 times, the rolls still lacked 7 kW. At 10,000 times they went on, but a step that only the battery could cover cost 284 instead of 65.
A store cannot tell whether a limit needs its later rows.

**Test:** `tests/market/test_correction_retries.py`, `test_correction_sheds_a_process_before_it_drains_a_battery_that_rolls_need`. The rest is a [limit of the design](../../docs/limits.md#an-overload-beyond-the-stored-energy).
