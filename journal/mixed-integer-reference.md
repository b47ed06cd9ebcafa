# A reference for on/off plant

**Problem.** The central convex optimum says nothing about a plan with on/off decisions. The targets need a lower bound, a proof of feasibility, and a check of
set-points that does not trust the site's own record of its state.

## Decisions
- **Two transcriptions of the rules.** `plant_model.py` has them as constraints, and `plant_rules.py` as checks of set-points. A test requires that they admit the same 400 random cases.
- **SciPy's HiGHS**, since it adds no dependency. It takes no quadratic cost, so each becomes 12 tangents, and one more at the relaxation's optimum. Tangents lie below the cost.
- **No warm start from the product's plan.** It would close HiGHS's gap sooner, but HiGHS's starts would then be the product's.
- **A run's state files name the commitments**, and the oracle verifies them against the row. Finding them from the row would take a mixed-integer solve per site and schedule.

## The relaxation's speed
Seconds for Clarabel, on one core of a busy machine:

| Form | 20 sites, nested | 40 sites, flat | 400 sites, nested |
| --- | --- | --- | --- |
| Tight, with all minimum times | 12.9 | 6.2 | Over 70 |
| ... with the `faer` factorization | 25.0 | 6.1 | |
| ... with running totals instead of sums of starts | 24.7 | 7.0 | |
| ... with a variable for a batch's power | 4.9 | 6.7 | Over 45 |
| With minimum times of at most two intervals | 0.6 | 1.1 | 51, in four attempts |
| Without minimum times, and with that variable (chosen) | 0.6 | 1.0 | 8.4 |

The bound was the same to eight digits wherever the tight form finished. The first guess, that the sums only add too many entries, was wrong: running totals have fewer, and were slower.
HiGHS still gets every row.

## What went wrong
- **Clarabel's failure counted as infeasibility.** It needed four attempts for a feasible 12-site relaxation. One more failure would have excused a solve that failed falsely, so only HiGHS's proof counts now.
- **A capped price looked like a wrong certificate.** In a three-site district, the cap cut an honest price from 0.25 to 0.21. Such plans now get only the check of the cost, and the summary counts them.
- **The relaxation alone is too weak for a verdict.** It is 2 to 7% below the optimum in parks. In one 400-site plan it showed a gap of 0.52%, where HiGHS's bound showed 0.15%.
