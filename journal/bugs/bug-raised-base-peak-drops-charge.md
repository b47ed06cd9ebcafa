# Raising the base peak lost later peaks

**Found by** the meter tester, a model. The fix for [the unpaid peak charge](bug-peak-charge-not-billed.md) had introduced it.

**How it showed.** After a peak of 450 kW, the holder raised `base_peak_kw` from 300 to 450. A peak of 580 kW was then paid 0 of 1,300.

**Cause.** The month's excess was relative to the base of its time. The tariff had only the base less the holder's own draw, so a new base looked like less own draw.

**Fix.** The tariff also has the base plus a secret constant, and the excess follows that value's changes. The constant keeps the own draw private. A month's rises sum to at most its highest import, so false bases gain nothing.

**Limits.** The constant derives from the bidding key. A base that changes together with that key counts as unchanged.

**Tests.** `tests/market/test_peak_charges.py`: `test_each_rise_above_the_months_peak_and_the_current_base_is_paid` and the test after it.
