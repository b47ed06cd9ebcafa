# A boiler's stale fallback failed every roll while its agent was down

**Found by:** the clients tester, a model

**Symptom:** After a heat load of 200 kW had stopped, both rolls failed with a surplus of 200 kW in their last interval.

**Cause:** Only a grid connection reviewed its fallback after each row. A heat supplier can also be the only site that
follows its market's loads.

**Fix:** A site that can supply heat does so too.

**Test:** `tests/market/test_silent_suppliers.py`, `test_boilers_fallback_follows_a_load_change`

**Cost:** One local solve, and up to one entry, per heat supplier and schedule.
