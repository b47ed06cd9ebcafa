# A restart gave a full vehicle the fleet's power

**Found by** the protocols tester, a model.

**Symptom.** After a restart, a full vehicle had 100 kW and an empty one 15 kW.

**Cause.** What the agent knew of a vehicle was not stored, a charger repeats no unchanged status, and a power of 0 was ignored. A restored session's old limit was also guessed from its new share.

**Fix.** The transaction's file has the limit and the learned state. Meter values that stay at 0 under a usable limit also mark a vehicle as full.

**Test.** `test_full_vehicle_and_its_limit_are_known_after_a_restart` in `tests/chargers/test_quirks.py`.

**Cost.** Up to one write a second while limits change. No limit waits for it, since a slow disk would then stop charging; a crash can lose the last second.
