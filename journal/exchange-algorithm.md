# The exchange algorithm

## Problem
Rounds are sequential, so a re-solve takes rounds x round latency. A schedule must balance within 10 kW in
all 192 entries and cost within 0.1% of the central optimum. Costs are mostly linear, which is the slow case
for ADMM: in each interval one device is marginal, and all others do not respond to the price at all.

## Prototype results
These figures come from an in-process prototype that preceded this code, on generated 400-site districts.
Rounds are median/maximum. Rows marked * rest on 6 districts, the others on 12.

| Scheme | Cold | Roll | Drift |
| --- | --- | --- | --- |
| Uniform average, best of three fixed rho* | >600 | >600 | >600 |
| Each site's share weighted by its bounds' width* | 138/204 | 161/252 | 38/96 |
| ... with residual balancing or per-interval rho* | >300 | >300 | >300 |
| ... with restarted Halpern* | 116/203 | 69/>300 | 24/137 |
| ... with Anderson and over-relaxation* (over 200 with 20% of sites missing) | 122/156 | 49/143 | 19/37 |
| Adaptive weights, no closing phase | 94/217 | 60/129 | 38/112 |
| Adaptive weights, closing with decay 3/4 (1 of 94 solves missed the cost, at 0.36%) | 48/69 | 22/46 | 16/29 |
| Adaptive weights, closing with decay 7/8 (all 94 within 0.054%) | 57/77 | 28/45 | 24/35 |

The last row is the first version of `market/exchange.py`.

## Own results
A floating-point model of that version with the real local solver, on 8 generated 100-site districts (all
seasons, 56 solves, tolerance scaled to 2.5 kW), against a central solve by Clarabel. Median/maximum:

| Scheme | Cold | Roll | Drift | Worst warm gap |
| --- | --- | --- | --- | --- |
| First version | 57.5/61 | 22.5/31 | 27.5/38 | 0.032% |
| Decay 3/4 | 49.5/56 | 17/24 | 17.5/28 | 0.048% |
| The new last interval starts from the one before it, not from the same time yesterday | 57.5/61 | 18/27 | 26/34 | 0.018% |
