# A liable site pays for its feeder's meter errors

**Found by:** the money tester, a model, on four validators.

**Symptom:** A 2 kW kiosk that was ruled liable for an equivocation paid 93.09 for a check meter that read 1% high, and received as much at 1% low.

**Cause:** A ruling without a finding of the gap tests put the whole day before it in doubt.

**Fix:** It covers only its own interval, and those before it in which the tests have an excess. **Still open:** after a finding, the gap in doubt includes the honest meters' errors until the ruling. The final run would have to keep each balance's baseline by interval, and subtract it.

**Test:** `tests/final_run/test_rulings.py`. The test of the open part is expected to fail.

**Cost:** A theft too small for the gap tests is no longer restituted for the ruling's day, as it never was for earlier days. The ruling's penalty has to cover it.
