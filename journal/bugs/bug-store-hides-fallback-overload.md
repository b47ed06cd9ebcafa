# A store made the cut of a silent site's fallback too small

**Found by** the corrections tester, a model, with seed 337 of `tests/market/random_districts.py`.

**Symptom.** Beside a silent load and a store, a roll took four attempts and published a feeder's price of 110. The next solve failed, since the fallback was traded by then.

**Cause.** The store spread the overload over the day, mostly into the feeder's slack. The cut counted only what passed the limit itself: 0.5 of 22 kW.

**Fix.** It counts everything beyond the solve's aim. The roll takes three attempts, and its price is 0.53.

**The checker** had not met such a cut. It reported each mark as a wrong bill, and yet accepted a cut that no limit needed. It also refused the rows of an offer with a price range.

**Tests.** `tests/market/test_random_districts.py`, `tests/promises/test_fallback_cuts.py` and `tests/promises/test_offers.py`.
