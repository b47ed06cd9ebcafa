# A changed limit bills an interval by other terms than its own

**Found by:** the money tester, a model, on four validators.

**Symptom:** Raising a connection at 20:00 turned the morning's `unmetered` from 32.50 into 910.00. After the shared limit rose to 1,000 kW, drawing 900 kW cost 273.33 of `overrun`.

**Cause:** The final run took the connections and feeders from the day's last interval, and the shared limit from the interval's last trade. A raised limit causes no trade.

**Fix:** An interval's frozen terms have the limit, the connections and the feeders of its end, also if its provisional run is late. The statement and the migration call the same function.

**Test:** `tests/market_scenarios/test_shared_limit.py`: `test_later_connection_changes_no_earlier_bill` and `test_overrun_counts_from_the_limit_at_the_end_of_its_interval`.

**Cost:** Behind a shared limit, each open interval keeps three packed columns by site.
