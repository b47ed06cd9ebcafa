# Samples that are up to a second old start corrections below a limit

**Found by:** the clients tester, a model.

**Symptom:** A site drew a constant 1,590 kW under a limit of 1,600 kW. Its meter and the grid's were exact, but each value was
up to 1 s older than its time, as when a gateway polls a meter that refreshes once a second. In 31 minutes there were 13
corrections and 65 drift solves, and the load was cut to as little as 818 kW. The ages were independent, which is the worst case.

**Cause:** A flow is projected from the last two readings, which are 4 s apart after a boundary or a step, so 1 s is 25%
of the power. The gateway also takes each error for a step. A correction follows every high projection, and no low one undoes it.

**Attempt:** A longer `POWER_SPAN_MS`, for 995 kW under a limit of 1,000 kW. In an hour there were 11 corrections with 4 s,
7 with 16 s and 5 with 32 s, so it does not help enough, and it delays real ones. With 4 s, ages of up to 50 to 250 ms caused one correction, and
ages of up to 10 ms none. The meter guide now asks for the time at which the meter took the value.

**Fix:** A correction starts only if the [lower bound](../error-bounds.md) of the flow passes the limit.

**Still open:** Drift has no such bound. With the default card and ages of up to 1 s, constant loads of 1,800 kW at 1, 3 and 8 sites had 19, 14 and 9 drift solves in an hour, and shifts of up to 22 kW.
With ages of 0 they had none. Every plan balanced. `test_constant_load_starts_no_drift_solve` is expected to fail.

**Attempt for drift:** Every meter was treated as a coarse one, so that its deviation is its proved mean so far, clipped to the bounds of its latest span.
A 600 kW load with ages of up to 1 s ran in process, under a threshold of 10 kW. Each step was made at three times.

| | Needless solves in an hour | Seconds to a solve after 15 kW | 30 kW | 90 kW | 200 kW |
| --- | --- | --- | --- | --- | --- |
| As it is | 16 | 8, 32, 38 | 6, 14, 38 | 6, 8, 8 | 4, 6, 8 |
| With the bound | 0 | 32, **92**, 38 | 6, 30, 38 | 14, 12, 12 | 4, 8, 8 |

It was not kept. An age of 1 s hides 10 kW of this load for 60 s, so a bound must miss the deadline for a step just above the threshold. It would also delay every meter with the default card, whose samples are mostly fresh.

**Tests:** `tests/market/test_stale_samples.py` and `tests/market/test_error_bounds.py`.

**No bug:** With default cards, `test_need_that_the_district_cannot_meet_fails_solves_and_costs_nothing` has failed solves two intervals sooner. They are corrections of a real excess of 2.8 MW, and the same rolls fail as with exact cards.
That test's exact meters sign only at the boundaries, so they show the excess too late for a correction.
