# A high supply value at an interval's end refuted a true peak

**Found by** the bills tester, a model. The fix for [false peaks](bug-glitch-billed-as-peak.md) had introduced it.

**How it showed.** An office's supply register was 32,768 Wh high in three readings around the end of the peak's interval. The holder received 689.28 of 2,000, and a `district_gap` case [opened](bug-high-reading-opens-district-gap.md).

**Cause.** The value was within the meter's rating, and the interval was billed before the register fell. The members then seemed to have drawn less than the import, and the peak was not evaluated again.

**Fix.** A refuted import that would raise the peak stays in the state for 90 minutes. A supply value that another meter takes back in that time is added to the confirmed draw (`peak_imports.py`).

**Cost.** That import's charge, and any later one, is paid up to 90 minutes late.

**Test.** `tests/market/test_peak_charges.py`, `test_high_supply_value_at_the_intervals_end_refutes_no_true_peak`.
