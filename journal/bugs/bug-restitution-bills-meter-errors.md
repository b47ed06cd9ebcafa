# A liable site pays for its feeder's meter errors

**Found by:** the money tester, a model, on four validators.

**Symptom:** A 2 kW kiosk that was ruled liable for an equivocation paid 93.09 for a check meter that read 1% high, and received as much at 1% low.

**Cause:** A ruling without a finding of the gap tests put the whole day before it in doubt, and a gap in doubt included the honest meters' errors.

**Fix:** It covers only its own interval, and those before it in which the tests have an excess. While a gap is in doubt, the residual that the balance's baseline predicts counts as an expected loss, which its sites go on sharing.

**Test:** `tests/final_run/test_rulings.py`.

**Cost:** A theft too small for the gap tests is no longer restituted for the ruling's day, as it never was for earlier days. The ruling's penalty has to cover it. So must the part of a slowly growing theft that the baseline has learned, which is within the meters' tolerance.
