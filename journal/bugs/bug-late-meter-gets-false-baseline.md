# A site with late readings gets a false baseline

**Found by** the tester of an attempted fix for [a step in an interval without a schedule](bug-step-in-unplanned-interval.md), a model, on real processes. No release had this bug.

**How it showed.** In such an interval a plant drew 500 kW and an office 450 kW, under a limit of 1,000 kW. A depot drew nothing, but had a row of 400 kW in the next interval. Its readings were late. The plant then stepped up by 220 kW.

| Provisional bill | Depot's next row is 0 | It is 400 kW |
| --- | --- | --- |
| Depot | 0.00 | -47.28 |
| Office | 16.88 | 35.62 |
| Plant | 54.68 | 76.50 |

**Cause.** That fix booked each site's metered mean as a trade, scaled down to keep the limits and to balance. A site without readings got its next row instead, so all three were scaled to 74%. The scaling counted as drift, which booked the baseline for good.
The depot then sold power at the correction's price that it had never drawn. Heat draw without metered supply was likewise scaled to 0, and froze the baseline in the first block with readings. In process, a heat pump's site paid 11.25 instead of -13.47.

**Options.**

| Option | Why not |
| --- | --- |
| Give an unread site 0, or what the limit's meter leaves unexplained | The site would trade power that its own meter does not show. |
| Wait until every site has a reading | One absent meter blocks the solve. A late one puts the step into the means, so the bills still depend on its delay. |
| Revise the trade when the readings arrive | It changes provisional and final bills, statements and the checker, and there was no time to test that. |

**Fix.** The baseline was removed in b7276c9c. It returned with the second option, and is booked only for a correction. A late meter then puts a part of the step into the means, which moves money only if their sum passes the limit.

**Cost.** A silent or coarse meter leaves such an interval uncorrected.

**Test.** `tests/market/test_unplanned_intervals.py`, for several delays and next rows.
