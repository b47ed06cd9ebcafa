# Late supply excused a withdrawal again in each correction

**Found by:** the tester of the corrections' fixes, a model, by reading. It was repeated only on the ledger's accounts, without processes.

**Symptom:** A site whose meter showed no deviation could withdraw the amount of its [late supply](bug-late-correction-fines-standby-plant.md) by bid in every correction that raised a scarce price, without a penalty.

**Cause:** Only traded deviations used up the late supply.

**Fix:** So does a withdrawal by bid that raises a scarce price (`deduct_late_supply`).

**Cost:** None.

**Test:** `tests/market/test_late_corrections.py`, `test_late_supply_excuses_only_one_withdrawal_by_bid`.

The excuse is gone now that [the late part is cancelled](bug-late-correction-fines-standby-plant.md). `test_delay_is_cancelled_only_once` replaces that test.
