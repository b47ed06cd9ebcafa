# One time budget for a solve

**Problem.** A solve had 11 deadlines. Two of them shortened a solve for waiting drift, but only if its error was already small, and none knew how long a round takes.
With validators on mobile links a round took 2 s, a load step took 69 to 78 s to be planned, and a solve timed out with every party up.

**Decision.** `solve/budget.py` has three deadlines. The plan is due half a timeout after its trigger, and the search ends six typical rounds before that.

## Measurements

`python -m benchmarks.slow_rounds --seeds 20 --first-seed 101` runs 60 load steps and 20 outages in generated districts of 20 sites, with rounds of 2 s of simulated time. The table has the seconds from a step to its plan.

| Rules | p50 / p90 / maximum | Over 40 s | With `--round-ms 100 --supplier-ms 2000` | Over 40 s |
| --- | --- | --- | --- | --- |
| 0.3.0, with two failed solves | 56.9 / 79.4 / 130.8 | 48 | 41.3 / 52.4 / 58.9 | 31 |
| The certificate alone | 50.9 / 65.5 / 87.8 | 48 | 40.0 / 50.6 / 60.9 | 31 |
| With the budget and [revisions](solve-revisions.md) | 30.9 / 47.0 / 65.7 | 9 | 24.1 / 35.9 / 55.4 | 5 |

The two steps beyond 60 s cancel each other within a second, so they open no solve, and count until a later repeat includes them. The next longest took 59 s. The gain costs accuracy: at 2 s a round, a search has nine rounds, and most first plans are provisional.

On real processes, with 20 sites on 4G and four validators at 150 ms with 1% loss, three load steps took 25.8, 28.9 and 23.1 s in one run, and no solve failed. The first was taken in by an open solve.
Events came every 40 s, and only 2 of 13 plans were certified.

The constants were chosen on seeds 1 to 20:

| Reserved rounds | Step scale per balancing round | p50 / p90 / maximum | Over 40 s |
| --- | --- | --- | --- |
| 6 | 5/8 | 32.9 / 42.8 / 61.9 | 16 |
| 8 | 5/8 | 29.8 / 42.6 / 63.9 | 12 |
| 10 | 5/8 | 27.0 / 42.7 / 64.6 | 12 |
| 8 | 3/8 | 25.6 / 35.5 / 49.9 | 3 |
| **6** | **3/8** | 30.4 / 40.1 / 51.9 | 7 |

Eight rounds end the search beside a supplier of 3 s after 14 s, two of its answers too early. All rows but the last also credited a step to a correction that had opened before it.

## What failed

- **Counting every round in the pace.** The five rounds that awaited a dead supplier took 2 s each. The search then ended at 14 s, with rounds of 100 ms left to run, and a held grid connection got a price of -0.11. Rounds that only await a first bid no longer count.
- **A stage that follows the pace both ways.** Three quick rounds after the search deadline lowered the median, and returned the solve to its search stage. The stage now only advances, until a revision.
- **Pacing every round until the balance deadline.** It would have removed a rule. But beside a grid agent of 4.5 s, balancing then took 36 s, and a second step waited 78 s. After the search, a round still awaits a lagging site only when that would otherwise be held.
- **Taking in a withdrawal for as long as a search could begin.** With rounds of 2 s, an outage after 26 s deferred a load step's plan to 63 s. A withdrawal or a limit now needs six rounds of search.
- **Publishing a certified plan when a release had no time.** With rounds of 1 s, a second widening of a range was skipped, 700 kW of heat stayed shed, and no repeat followed. Such a plan is now provisional.
- **Anchored rounds for balancing** gave 36.4 and 46.6 s with eight reserved rounds, but can leave a lagging supplier's row far off. So can a step scale of 3/8 in every round, which therefore applies only while no site is late.

## Open

- Balancing after a large outage takes up to ten rounds, whatever the reserve. The steps beyond 40 s meet such a solve, or a correction, which takes in no drift.
- The pace of a paced search overstates that of its balancing, in which three of four rounds are quick. Such a search could be a few seconds longer.
