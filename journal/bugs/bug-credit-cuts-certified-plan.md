# A credit range can cut a certified plan at a usual price

**Found by:** `python -m tests.oracle.differential --max-sites 40`, in 2 of 4,800 solves from seeds 430001 and 440001, and in 4 of 4,327 recorded ones.

**Symptom:** A certified plan costs 1% to 13% more than the optimum, and a price can be over 90% too low.

| District and solve | The site's row | The optimum's | Price, and the optimum's |
| --- | --- | --- | --- |
| 410033, 3 | 23.5 kW | 936 kW | 0.19, 3.00 |
| 420058, 11 | 183 kW | 219 kW | 0.17, 7.24 |
| 430061, 5 | 24.1 kW | 168 kW | 0.50, 300 |
| 440095, 8 | 919 kW | 1,485 kW | All within 5% |

**Cause:** In each of these, a site's draw is at its [credit range](../../docs/threat-model.md#limits-on-a-bid), and the schedule marks it as cut. The certificate holds for the ranges as they are, and the oracle knows none.
A release widens a range that binds at an unusual price. Here the cut removes the demand that would have made the price unusual, and the site's bids cannot show a value beyond its range.

**Options:** None was tried. Widening every range that binds would end credit as a limit.

**Test:** `tests/oracle/test_differential.py`, `test_credit_range_sets_no_price`, which is expected to fail.
