# Drift deadlines failed feasible solves beside a slow site

**Found by:** the tester of the solves, a model, on real processes. It was a regression of [the fix for delayed drift](bug-slow-site-delays-drift.md).

**Symptom:** The grid's agent took 2.2 to 3 s. After two load steps, drift solves failed as `unconverged` with half of their timeout left, and the retries published the grid's held row at prices down to -256.
After a generator's trip, the retries failed as `infeasible` without the grid's bid.

**Cause:** The drift deadline ended pacing even if only the slow site could balance. Rounds then took 25 ms, that site was held, and the steps reached their minimum. A retry inherited the expired deadlines, so it
was overdue after one round and rejected the slow site's first bid. A retry after the solve's own closing deadline did the same to a site that took over 2 s.

**Fix:**
- A shortened solve runs quick rounds only while no slow site is about to be held.
- Drift does not end a search whose error is over 32 times the target, and a retry has no drift deadlines. Drift no longer suppresses the retry for a harmful shift or margin.
- A solve awaits each slow site's first bid, and moves no price before it. Two rounds without the grid's bid had raised a price to 3.3, and 0.88 was published against a tariff of 0.30.
- A solve does not fail as `unconverged` while it is paced. If it would fail while a slow site is held, it is paced for 80% of the attempt's time, as is a large site's late retry.
- A solve that a large site paces drops a shift once it has pushed a price beyond the scarcity price or the cap. Proving it infeasible took 42 s. Waiting for the cap alone took 26 s, and the retry then lost the other market's feasible shift.
- An overdue solve's prices do not move while a slow site is held.

**Failed attempts:** Pacing every round of a shortened solve was right, but planned drift after up to 92 s in the district of the existing tests (now 58 s).
Without the limit on the error, a trip beside a grid agent of 4.5 s gave a price of 1.82 and then a timeout.
Pacing a failing solve until its timeout left no time for the retry, so an infeasible shift failed every solve. Restoring the full steps when pacing resumes changed no result.

In 210 random districts with a slow site, load steps and outages, none had a failed solve, or a price outside 0.07 to 0.36 for tariffs of 0.10 to 0.30. Before, 20 had failed solves.

**Left open by that fix:** If only a slow site can balance, a second load step took up to 67 s to be planned, and 76 s with a battery and an agent of 4.5 s. That site needs several answers for each of two solves.
Of 80 random second steps beside a grid agent of 2.2 to 4.5 s, five took 65 to 77 s. All were of 600 kW with an agent of over 4 s, and their own solve took 34 to 48 s. The last case of
`test_second_step_that_only_a_slow_site_can_balance_is_planned_within_a_minute` showed it.
Letting further drift replace a young drift solve that a large site paces was tried and not kept. It plans that case in 42 s, but delays the first step, and any third one.
Of 250 random districts with up to four steps, 17 instead of 21 took 60 s or more if a solve could be replaced for 7.5 s: five were fixed, one was broken, and the worst still took 75 s. With 15 s, four of 100 were fixed and three were broken.

**Since then:** The open solve [takes in](../solve-revisions.md) the second step, and one [time budget](../solve-time-budget.md) has replaced the drift deadlines. That test passes, and the issue is closed. Of 300 random second steps beside a grid agent of 2.2 to 12 s, half of them with a battery, each one with an agent of up to 10 s was planned within 42 s, and no solve failed. Eight of them are a test.
A slower agent can count as silent. The solve then still publishes in time, but gives up the shift, which nobody else can follow. My first count missed those 26 cases, because it took a dropped shift for a planned step.

**Cost:** A retry can time out while it awaits a slow site that has fallen silent, or that delays each first bid on purpose. A price that only overshoots the scarcity price can drop a feasible shift.

**Test:** `tests/market/test_slow_sites.py`, from `test_drift_fails_no_solve_that_only_a_slow_site_can_balance` on.
