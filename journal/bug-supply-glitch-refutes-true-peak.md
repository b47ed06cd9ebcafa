# A high supply value at an interval's end refutes a true peak

**Found by** the bills tester, a model. It is a cost of the fix for [false peaks](bug-glitch-billed-as-peak.md).

**How it shows.** An office's supply register is 32,768 Wh high in three readings around the end of the peak's interval. The holder receives 689.28 of 2,000, and a `district_gap` case opens. The energy is billed correctly.

**Cause.** The value is within the meter's rating, and the interval is billed before the register falls. The members then seem to have drawn less than the import, and the peak is not evaluated again.

**Still open.** At the bill, the readings equal those of a member that exports beside a grid meter that reads high. A fix must keep the refuted import in the state, and bill it when the register falls. That has not been attempted.

**Test.** `tests/market/test_peak_charges.py`, `test_high_supply_value_at_the_intervals_end_refutes_no_true_peak`, which is expected to fail.
