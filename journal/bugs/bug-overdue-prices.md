# An overdue solve's prices stayed in force

**Found by:** the project's own records ([safety-review.md](../safety-review.md)).

**Symptom:** With rounds of 1 s, as a slow site causes, 28 of 60 random cold solves became overdue. Six of them missed the oracle's bounds, with prices 7 to 105% off.

**Cause:** An overdue solve publishes whatever balances, and nothing refined that before its first interval was billed.

**Fix:** An overdue solve is repeated at once, at first from its own result and up to three times. A roll leaves 14 minutes for that. Five of the six districts then met the bounds.
A solve is also overdue only after 480 steps instead of 160.

Failing the solve instead was rejected. The next one would start from the same point, so a slow site or a liar could stop all planning.

The sixth district stayed overdue in ten repeats, with prices 21 to 105% off. The shrinking steps of the overdue phase made its marginal costs swing, so each repeat began far from where the last search
had ended. In that phase only a round with a smaller error now moves the prices. They were then 6, 13, 14 and 1% off after the first solve and its three repeats.

A district that needs more rounds than half a timeout allows was still overdue in every repeat, since each began from the published rows, with weights that adapted at full speed again.
A repeat now resumes the search as it stood when it became overdue: its answers, prices, weights and step count (`solve/repeats.py`). There are up to 12 repeats.

These attempts ran on 16 hard districts, with rounds of 1.5 s and up to 12 repeats:

| A repeat starts from | Still overdue | Most repeats of the others | Repeats with a price over 5% off |
| --- | --- | --- | --- |
| The published plan | 1 | 11 | 11 |
| ... with the step count | 1 | 8 | 9 |
| The search's requests, unclipped weights and step count | 0 | 9 | 10 |
| The search's answers, clipped weights and step count (kept) | 0 | 8 | 3 |

One longer repeat was rejected, since every solve is promised to end within its timeout.

**Cost:** Up to 12 more solves, which [give way](bug-slow-site-delays-drift.md) to any other. While a repeat is due, the state has a second warm start. The overdue plan itself
[is still inaccurate](bug-prolonged-solve.md).

**Test:** `tests/oracle/test_differential.py`, `test_overdue_solve_is_repeated_until_its_prices_are_accurate` and `test_overdue_solve_keeps_the_prices_of_its_search`.
