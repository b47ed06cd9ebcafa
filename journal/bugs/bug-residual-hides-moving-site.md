# A search ended while one site's marginal cost was far from the price

**Found by:** `tests.oracle.differential`, on fresh seeds.

**Symptom:** Honest solves of small districts published a wrong price.

| Seed | Error | What the trace showed |
| --- | --- | --- |
| 53037 | 26% | The grid connection's peak was still falling, 5 kW above the interval in which it would have stopped. Its marginal cost was 2.22 at a price of 2.17. |
| 61053 | 5.4% | A thermal zone was still moving at 0.0395, beside a grid connection at its peak, with a price of 0.0413. |
| 61071 | 7.4% | The price swung with a period of about 25 rounds, and the error met its target at a turning point. |

**Cause:** The error weighs each site by its step. So it hides a site that is still moving, if other steps are much larger.

**Fix:** A strict search also needs every counted site's marginal costs within the allowed uncertainty of the prices (`are_costs_at_prices`). The three searches had ended at 2 to 5 times that distance.

**Attempt:** A limit on what large suppliers sell below their marginal costs fixed seed 53037. It was dropped, since the moving site of seed 61053 is a small consumer.

**Result:** The three seeds meet the bounds, as does seed 61186, which missed them by a price error of 5.8% and was not used for the rule.

**Cost:** Fourteen solves of 400 sites took the same rounds as before. With 20% of the bids lost, the warm ones took 39 instead of 36 in the mean.
A site of any size can now keep a search strict, by bids that stay off the price. That ends after [an eighth of the solve's time](bug-noisy-site-prevents-range-retry.md).

**Test:** `test_search_does_not_end_while_a_marginal_cost_differs_from_the_price` in `tests/oracle/test_differential.py`.
