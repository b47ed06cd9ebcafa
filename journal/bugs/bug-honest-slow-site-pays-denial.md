# An honest slow site pays a denial surcharge

**Found by:** A model that repaired the tests of the promise checker. A site that sets the price behind a full connection was 7 s late during an outage, and paid a surcharge of 205 beside an energy bill of 49.

**Cause:** A pacing site [timed out between its own answers](bug-slow-sites-time-out-every-solve.md) if they took over 5 s. So the overdue plan had it shed all of its load at 0.556, where the certified one needed 100 kW at 0.6. A [denier](../../docs/solve-rules.md#deniers) trades its change at the worse of those prices.

**Fix:** The site stays lagging, so that plan has the right price. At 4 to 9 s the site pays no surcharge.

**Still open:** At 3 s it pays 4.69. A correction first hears it after the prices have overshot, has three answers before the interval ends, and is published at 255. The site's whole bill is 52.0, against 51.0 if it is punctual.
The surcharge cannot simply be waived: a plant that delays its bids on purpose sends the same entries, and [escapes a buy-back of 18,046](../provisional-trades.md#deniers) without it. These were reasoned, and not built:

| Option | Objection |
| --- | --- |
| No surcharge if the plan's own repeat is certified | The plant changes its bids in the repeat once its outage has ended |
| The same, if the denier's bids in both solves fit one convex cost | It could work, but needs the denier's marginal values in the state and in the schedule. A roll between the two changes an honest store's costs. |
| Only the change that the certified plan takes back counts | The honest site would still have paid about 70 of the 205 |

**Test:** `test_honest_slow_site_pays_no_denial_surcharge` in `tests/promises/test_trades.py`, which is expected to fail at 3 s.
