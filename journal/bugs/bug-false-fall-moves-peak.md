# A low register value moves a true peak's energy to another interval

**Found by:** the tester of the bills' fixes, a model.

**Symptom:** A site truly drew 30 kWh more in one span at a price of 0.60. In the next interval, at 0.10, its register was
30 kWh low for three readings and then true again. Every boundary's reading was true. With two such peaks, of which only
the first had that price, the site paid 151.99 instead of 162.26, and its neighbour 118.86 instead of 113.70. No case
opened, and `statement` and `audit` agreed with the bills.

**Cause:** A side effect of [billing a high value's energy in the interval of its fall](bug-boundary-glitch-flags-site.md).
The fall is matched with the true peak. The gap checks keep the readings' own energies, which have no gap. A faulty meter
can have these readings, and so can a site that forges them, for any peak of the last 90 minutes.

**Why it is open:** A high value, its fall and a true peak after it have the same readings. Only the check meter tells them
apart, and `statement` recomputes a site's lines from its own readings. No rule that uses the check meter was built.
Undoing the transfers would not end such gains: a site that reads high before its peak, so that its register never falls,
moves the energy to an earlier interval. With 45 kWh every hour for five hours that opened no case, with or without them.

**Test:** `tests/market/test_high_readings.py`. The low case of `test_low_value_after_a_true_peak_moves_no_energy` is
expected to fail.

**How it was closed.** The [final run](../final-run.md) bills the readings at the boundaries, which were all true, and no fall moves energy any more. A site that shifts energy by false boundary readings leaves two opposite gaps, and a third such pair in a day opens a case. Both cases of the test pass.
