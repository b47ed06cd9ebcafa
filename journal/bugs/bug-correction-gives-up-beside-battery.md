# A correction gave up beside a charged battery

**Found by:** the core tester, a model.

**Symptom:** Four attempts failed by 3 to 28 kW. The feeder carried 661 of 500 kW, with the battery at 63 of 700 kW.

**Cause:** The battery spread the shortage over four hours. The retry considered only the worst interval, which was the current one.

**Fix:** If any later interval is infeasible, the retry plans only the current one.

**Cost:** More steps can [take energy that later rows need](bug-correction-drains-later-rows.md).

**Test:** `tests/market/test_correction_retries.py`, `test_battery_that_later_intervals_need_still_keeps_the_current_limit`.
