# A sensor's spike was accepted after an hour without measurements

**Found by:** the clients tester, a model.

**Symptom:** A freezer at -22 C reported 85 C an hour later, and ran at full power for over two hours.

**Cause:** The spike check ended an hour after the previous measurement.

**Fix:** It has no end, and also accepts what the model expects. A zone's first measurement is still trusted, since
`initial_c` is only a guess.

**Cost:** A true change of over 20 K that the model does not expect needs a second measurement.

**Test:** `tests/site/test_control_faults.py`, `test_spike_is_refused_however_old_the_previous_measurement_is`.
