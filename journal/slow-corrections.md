# A step never waits for two solves

**Problem.** An ordinary solve [took in](solve-revisions.md) drift, but not if a correction was due, and a correction took in nothing. With rounds of 2 s, a step behind a limit waited for the open solve and then 26 s for its own.
In `python -m benchmarks.slow_rounds --seeds 40`, 12 of 120 steps took over 40 s.

**Decision.** Once a solve has run for 3 s, a correction takes in drift and threatened limits, and an ordinary solve gives way to a correction. Quicker solves end first, as before, so they pay nothing for it.

| | Steps over 40 s | p90 |
| --- | --- | --- |
| Before | 12 | 39.6 s |
| The correction begins from the last plan | 8 | 36.9 s |
| **It continues the search that it replaces** | 7 | 36.9 s |

Two of the seven are opposite steps in one second, which leave no drift and need no solve. Of the others, only one takes over 41 s. It meets a plant's late withdrawal, which defers its solve on purpose.

## Options

- **Turn the open solve into a correction by a revision.** Its first interval would change under one number, and an agent would count a correction as the solve that it had asked for.
- **Always take the step in as drift, and correct it afterwards.** That is the least code, and puts the step into a schedule in time, but the relief still waits for two solves. Only a roll does this, since corrections could otherwise keep the horizon from moving.
- **Leave untraded drift to the next solve.** A heat step would then wait for an electricity correction. The correction plans it as a shift instead, and returns to the shifts in force if that is in the way.

## Retries became releases

An infeasible correction failed, and a retry under a new number asked for one interval or for less relief. Those are now rows of the release table, so the controller has no branch for corrections. It saves each site a sync and no round.
The failed attempt had been the only record of a shortage, so a header now has `shortage`.

The bid table kept its old rule for the later intervals through a revision, and one false bid there then failed a single-interval correction. An existing test found it.

## On real processes

Twenty sites on 4G and four validators at 150 ms with 1% loss ran on four cores of a busy machine. In four runs, twelve steps were in a schedule after 15 to 36 s, and no solve failed. A run before this change took 29 to 34 s, and its steps met no open correction.
Counting only solves that had opened after a step's reading, the slowest step of each run took 70, 69, 61 and 56 s, because an open solve had taken it in. A fifth run was lost, since the machine stalled for two minutes.

## A first schedule plans no drift

Two runs on real processes showed load steps with no solve for minutes. In both, the district's first solve had ended after its first interval had begun. No schedule covered that interval, so it had no drift.
