# A late peak was paid at a later rate

**Found by** the meter tester, a model. The fix for [the unpaid peak charge](bug-peak-charge-not-billed.md) had introduced it.

**How it showed.** The approved rate fell from 10 to 4 after a peak. The holder received 800 with late readings, and 2,000 with timely ones.

**Cause.** A correction used the parameter of the bill in which it appeared.

**Fix.** An estimate keeps its interval's approved rate, in one more column.

**Tests.** `tests/market/test_peak_charges.py`: `test_late_peak_is_paid_at_the_approved_rate_of_its_interval`.
