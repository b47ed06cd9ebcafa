# Missed heat rows failed another feeder's electricity correction

**Found by:** the core tester, a model.

**Symptom:** After a site had missed three heat rows, every attempt was infeasible in heat. A feeder carried 1,260 of 1,110 kW beside 600 kW of curtailable load.

**Cause:** A regression of [restoring no failing range](bug-correction-restores-failing-range.md). Every expected mean was clipped to its held range, also where it was only the row in force. Nobody could balance that in the rest of the interval.

**Fix:** An expected mean is not clipped below its row. If it then exceeds the site's bid range, only a bid's first value may reach it, so no later row gets that range.

**Failed attempt:** Planning only the current interval [drained a battery that later rows needed](bug-correction-drains-later-rows.md).

**Test:** `tests/market/test_correction_retries.py`, `test_missed_heat_rows_do_not_fail_another_feeder_s_correction`.
