# A credit range can cut a certified plan at a usual price

**Found by:** `python -m tests.oracle.differential --max-sites 40`, in 2 of 4,800 solves from seeds 430001 and 440001, and in 4 of 4,327 recorded ones. District 7050 shows it without `--max-sites`.

**Symptom:** A certified plan costs 1% to 13% more than the optimum, and a price can be over 90% too low.

| District and solve | The site's row | The optimum's | Price, and the optimum's |
| --- | --- | --- | --- |
| 410033, 3 | 23.5 kW | 936 kW | 0.19, 3.00 |
| 420058, 11 | 183 kW | 219 kW | 0.17, 7.24 |
| 430061, 5 | 24.1 kW | 168 kW | 0.50, 300 |
| 440095, 8 | 919 kW | 1,485 kW | All within 5% |
| 7050, 9 | 667 kW | 800 kW | 8.85, 16.35 |

**Cause:** In each of these, a site's draw is at its [credit range](../../docs/threat-model.md#limits-on-a-bid), and the schedule marks it as cut. The certificate holds for the ranges as they are, and the oracle knows none.
A release widens a range that binds at an unusual price. Here the cut removes the demand that would have made the price unusual, and the site's bids cannot show a value beyond its range.

**Test:** `tests/oracle/test_differential.py`, `test_credit_range_sets_no_price`, which is expected to fail.

## Why these sites have no credit

| District | Collateral | Its losses on trades that it has not delivered | Metered range, with its margin |
| --- | --- | --- | --- |
| 410033 | 2,352 | 6,624 | 23.5 kW |
| 420058 | 567 | 571 | 180 kW |
| 430061 | 2,411 | 3,459 | 24.1 kW |
| 440095 | 2,052 | 1,405 | 20.5 kW |
| 7050 | 1,220 | 749 | 12.2 kW |

No cut is within a metered range, so the credit rule works as designed. Three of the sites have lost more than their whole collateral, and all five are new. Each bids a draw that its meter has never shown.
A phantom buyer in a wash trade sends the same bids with the same account, and the release at an unusual price cannot help: this range is what keeps that buyer from making the price unusual.

| Option | Why not |
| --- | --- |
| Widen every range that binds, or every new site's | A member whose losses exceed its collateral could go on raising the price. |
| Deny the certificate while a row is cut | One member without credit would make every plan provisional, and change the others' trades. |
| Give the oracle the ranges | The differential would pass, but only by a weaker promise. |

None was built. The site still serves its loads beyond the cut row, and more collateral ends the cut. The promise on a certified plan's cost holds only for the ranges that the sites' credit allows.
