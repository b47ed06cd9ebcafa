# An open solve changes its terms

**Problem.** A site freezes its inputs for a solve, so any change needed a new solve number. Seventeen branches reopened a solve, 14 of them in two ordered ladders, and drift waited for the open solve and then for its own.
Each retry forgot the slow sites, the violations and the grace periods, so further rules restored some of them.

**Decision.** A request names the first round of its site's terms. A *revision* derives the terms again, and discards the bids of only those sites whose terms differ. Triggers and releases both use it.
`solve/releases.py` has one ranked table. A retry remains for containment, a correction's share, a lost supplier and a halt.

## Options

- **A new number for each stage, with the search carried over.** It needs no new field. But every site rebuilds its problem and syncs its disk, a lagging site loses the answers that are on their way, and readers see a failed solve for each load step.
- **Penalty prices alone** would set billed prices. In a prototype they did so in five of nine solves.

## Where the search continues

For triggers, `python -m benchmarks.slow_rounds --seeds 16 --round-ms 400`:

| After a trigger | Rounds of all solves | p90 of a solve |
| --- | --- | --- |
| Begin again from the last plan | 1,662 | 64 |
| **Continue from the prices and vectors, with a warm solve's weights** | 1,501 | 50 |
| Continue with the adapted weights too | 1,500 | 47 |

The last needs a second path for a solve that is closing, and gains nothing.

For releases, the 83 solves of the tests of ranges, margins, limits and shifts that have one:

| After a release | Mean rounds | Median | Maximum |
| --- | --- | --- | --- |
| A retry, as before | 40.3 | 34 | 109 |
| **Begin again from the last plan** | 39.9 | 33 | 109 |
| Only the markets whose prices have moved far begin again | 40.3 | 33 | 109 |
| Continue | 39.7 | 42 | 96 |

Continuing also left a held grid connection's price wrong. **So a release saves no rounds.** I had expected it to. Most of them go into raising a price until it proves the constraint infeasible, and into undoing that.
For a shift, which is nearly every release, [a proof of scarcity](fewer-rounds.md#releases) now saves them.

## What failed

- New drift restored a shift that the solve had just found infeasible, and the solve timed out proving it again. A released interval now stays released unless the drift reverses.
- On real processes with slow links, a step in a congested district took 71 s. The open solve left its drift to an expected correction, which never came, and then a repeat took it without urgency. Drift now waits for a correction only once, whether or not a solve is open, and no repeat opens meanwhile.
- The two ladders could not become one row for each constraint. A balanced result gives up a harmful shift before a margin, while an infeasible one keeps its shift longest. The shift therefore has two rows.

## Cost

A trial's report must know until when a solve's target includes the drift, so the header has `target_time_ms`. A step's shift is limited by the rows in force, so drift that an outage's solve takes in is spread by less, and the next solve carries the rest.
