# Local control repeated yesterday's load shedding until a restart

**Found by:** the clients tester, a model.

**Symptom:** After 24 hours without a schedule, a site shed 300 of 500 kW for a congestion that had passed. A restarted
agent served all 500 kW.

**Cause:** Local control answered the last prices, which were only in memory.

**Fix:** A site plans for its own loads, as the manual says. One that supplied heat also repeats that supply,
since the others have no other source. Storing the prices was rejected, since it would keep the shedding.

**Cost:** A site that is cut off for over a day while the ledger runs may deviate more from its declared fallback.

**Test:** `tests/site/test_control_faults.py`, `test_local_control_repeats_only_a_supply_of_heat`.
