# An overdue solve's prices stayed in force

**Found by:** the project's own records ([safety-review.md](safety-review.md)).

**Symptom:** With rounds of 1 s, as a slow site causes, 28 of 60 random cold solves became overdue. Six of them missed the oracle's bounds, with prices 7 to 105% off.

**Cause:** An overdue solve publishes whatever balances, and nothing refined that before its first interval was billed.

**Fix:** An overdue solve is repeated at once, from its own result, up to three times in a row. A roll leaves 14 minutes for that. Five of the six districts then met the bounds.
A solve is also overdue only after 480 steps instead of 160.

Failing the solve instead was rejected. The next one would start from the same point, so a slow site or a liar could stop all planning.

The sixth district stayed overdue in ten repeats, with prices 21 to 105% off. The shrinking steps of the overdue phase made its marginal costs swing, so each repeat began far from where the last search
had ended. In that phase only a round with a smaller error now moves the prices. They were then 6, 13, 14 and 1% off after the first solve and its three repeats.

**Still open:** A district that needs more rounds than half a timeout allows is overdue in every repeat. Two further repeats of that district were 9 and 7% off, so its last repeat meets the bound partly by chance.

**Cost:** Up to three more solves, which [give way](bug-slow-site-delays-drift.md) to any other. The warm start has a new field.

**Test:** `tests/oracle/test_differential.py`, `test_overdue_solve_is_repeated_until_its_prices_are_accurate`. Also `test_overdue_solve_keeps_the_prices_of_its_search`.

What remains is shown by `test_overdue_solve_is_repeated_until_its_prices_are_accurate[31-1200]`, which is expected to fail.
