# A charger with only stack level 0 rejected every limit

**Found by** the tester of public reports, a model.

**Symptom.** Its vehicle stayed at 10 kW instead of 60.

**Cause.** A TxProfile had stack level 1.

**Fix.** It has level 0, since its purpose alone outranks a default.

**Test.** The charger in `tests/chargers/support.py` rejects any other level.

**Cost.** None.
