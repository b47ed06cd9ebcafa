# A charger with an auxiliary load never left a pause

**Found by** the protocols tester, a model.

**Symptom.** A charger that metered 0.8 kW at a limit of 0 kept that limit.

**Cause.** A charger above its limit got no new one, so the excess could not end.

**Fix.** It gets limits like any other. While its draw is too little for its vehicle, it stays in the division. Otherwise it is planned as uncontrolled, and its limit only falls: following its draw would clear the problem and raise it again forever.

**Test.** `test_paused_charger_with_an_auxiliary_load_resumes` in `tests/chargers/test_quirks.py`.

**Cost.** While it stays in the division, its excess is a deviation from the row.
