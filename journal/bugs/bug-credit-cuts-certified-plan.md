# A credit range can cut a certified plan at a usual price

**Found by:** `python -m tests.oracle.differential --max-sites 40`, in 2 of 4,800 solves from seeds 430001 and 440001, and in 4 of 4,327 recorded ones. District 7050 shows it without `--max-sites`, and district 5200015 with `--fault missing`, where a site's CHP fails and its heat is cut 16 kW below its fixed load. In districts 5200089 and 5500167, a new site without credit is cut, and the first plan costs 36% more.

**Symptom:** A certified plan costs up to 36% more than the optimum, and a price can be over 90% too low.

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

## A failed attempt
A prototype widened every binding range of draw of a trusted site to its bounds, and made that plan provisional, with the site as its denier. The test above passed, and so did the 15 cases of wash trades and defaults in `tests/attacks`.
But the price did not stay provisional until a meter had confirmed the power. Under `shell_hold` with the energy centre, at 100 sites, each of seven such plans was followed within 2 s by a repeat that kept the ranges, and certified a price of 120.
The pair still lost 29,079, and the worst other site lost 218 instead of 176.

Without that repeat, all plans would be provisional for as long as one member is cut, and their trades become final after two hours, while the power can be 24 hours ahead. So a member without money would still set final prices.
A price without that power would need a second search in each solve, and rows that are not optimal at it. The prototype was not kept.

## What a site can do
Its agent now warns when a row is first cut (`test_agent_warns_once_that_its_row_is_cut` in `tests/market/test_containment.py`). The site still serves its loads beyond the cut row, and more collateral ends the cut. The promise on a certified plan's cost holds only for the ranges that the sites' credit allows.
