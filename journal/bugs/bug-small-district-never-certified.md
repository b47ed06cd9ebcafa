# A district of a few kW was never certified

**Found by** the solves tester, a model. Two members and a grid connection of 2 kW ran to the limit of steps, and so did their repeats.

**Cause.** A request's step has an absolute minimum, so that whole watts resolve a marginal value. A price moves by the imbalance over the sum of the adapted steps, whose minimum is a fraction of the widths.
With widths of a few kW the sites answered with far larger steps than the price assumed, so it overshot in every round. The rule that keeps the sum of the steps above a floor could not raise the minimum weight past its default.

**Fix.** It now can, and the weight falls back once the sum is three times that floor.

| Variant | Rounds of the cold solve, by the battery's kW: 0.25, 1, 2, 4, 10 |
| --- | --- |
| Before | Over 440, over 440, over 440, over 440, 32 |
| A quarter or a sixteenth of the minimum request, the finder's guess and mine | No better, and test 1 then failed at 10 kW too |
| A sixteenth of the floor | Over 440, over 440, 101, over 440, 33 |
| **The minimum weight rises to the floor** | 34, 30, 37, 28, 32 |
| The same, with twice the floor | 31, 32, 30, 27, 31 |

Districts of 8 and 24 such members were certified in 17 to 42 rounds.

**Cost.** In 120 solves of the differential from seed 510000, the median of the re-solves went from 18 to 19 rounds, and the 99th percentile from 100 to 94.
With `--nested` from seed 520000 both stayed, but the longest cold solve went from 472 to 664 rounds; that comparison includes the [raised price limit](bug-high-price-taken-for-infeasibility.md).

**Tests.** `test_district_of_a_few_kw_is_certified` in `tests/market/test_small_districts.py`.
