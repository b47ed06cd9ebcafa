# A slow site delayed a correction that did not need it

**Found by:** The tester of the waits for slow sites, a model, on real processes.

**Symptom:** A boiler without electricity answered 7 s late. The correction of a step 45 s before the interval's end took 22 s, and the interval's mean import was 712 kW against a limit of 700.

**Cause:** Since [no slow site counts as silent](bug-late-site-gets-unsigned-row.md), every large slow site of any market paced each correction, and each small one blocked it for an answer.

**Fix:** The known slow sites begin a correction as detached. In an interval's last two minutes it does not await them, and a retry awaits those that an infeasible one needs.

Durations of the first correction, in simulated time:

| Slow site, and the step | Before | After |
| --- | --- | --- |
| Boiler, 7 s, 45 s before the end | 21 s, and then an infeasible one | 2 s |
| Fixed load, 7 s, 45 s before the end | 22 s, and then a timeout | 2 s |
| Load of 2 kW, 9 s, 45 s before the end | 9 s | 2 s |
| Boiler, 9 s, 5 minutes before the end | 18 s | 9 s |
| The only flexible load, 7 s, 108 s before the end | 36 s | 31 s, with the retry |

Awaiting only the sites of the threatened market was rejected, since a fixed load has room in it by its bounds. Never waiting unless the correction fails was rejected too: each correction would then give the slow sites unsigned rows, and name the wide ones as deniers.

**Cost:** A late correction holds the slow sites at their expected means, and is provisional if a wide one could change its prices. An earlier one still loses one or two answers' time of its relief.

**Still open:** A site whose answers take just under the grace period is heard in every correction, and paces it if it is large in either market. With the boiler at 1.8 s, the two corrections of that step take 8 and 16 s.

**Tests:** The tests of corrections in `tests/market/test_slow_site_waits.py`. The case of 1.8 s is expected to fail.
