# Checking provisional and final bills independently

## Problem

The promise checker modelled the online settlement: estimates that later bills correct, holds and per-interval shares. The daily final run removed all of those, and the history did not record final bills.

## Options for a meter's energy

| Option | Result |
| --- | --- |
| Repeat the final run's validation, repairs and substitution | Not built. It would copy about 1,500 lines, and the copy would share their mistakes. |
| Check only intervals with a reading on each boundary | It misses every error in a gap, which is where the old settlement had its bugs. |
| Check the register totals exactly, interpolate by the manual in floating point, and bound the rest | Chosen. An interpolated interval must agree to 6 Wh. A meter with offsets or a slow register is not recomputed, and `tests/final_run` covers those against the physical truth. |

Drift now follows from the readings and the published rows alone. It used to follow from the bills' corrections.

## Reaching a final day on real processes

Short days need a patch, which does not reach the validators' processes, and a genesis parameter only for tests seemed wrong. A halt of 26 simulated hours needs neither.
The launcher skipped one interval of a halt per second, so that halt took 108 s of the test's 197 s. Rarer readings did not shorten it. With steps of four hours it takes 8 s, and the test 63 s, on a loaded machine with 12 sites and 4 validators.

## What it found

- **Surcharges added up along a chain of provisional plans.** An honest site with 11 s of latency sold 100 kW for a day, at provisional prices of 0.20, the cap and 0.20, and a certified one of 0.60. It paid 5,032, although the worst of those prices costs 974. The checker had the same rule and passed it; the size of the amount showed the bug. "Sum a denier's gains over a chain of provisional plans" has fixed it.
- The manual listed `failed_solve` and `withdrawn_supply` as final lines only, and did not say what stands in for an upstream meter's readings. The manual was wrong.
- The `lying` campaign with 40 sites and 7 validators reported a held row at 26,715 W, where the checker expected 25,810 W. The row was right: the checker lacked the rule that a failing range covers what the meter shows of the current row.
- 200 random districts of five sites and three days of four intervals had no violation. Each had up to four events (load steps, outages, silent or slow sites and six attacks), and lost and late readings of all meters.

## What failed

The first test of a surcharge used one fixed latency, and a change of the search's constants made that plan certified. The test now takes the first of five latencies that causes the line.
