# Statements of provisional and final bills

## Problem
A day's [final run](final-run.md) replaces its provisional bills, and writes one bill for each site and day. A
statement must still have a row for each interval, sum to what the site owes, and be recomputed from the site's
own data. The old statement replayed the ledger's online repairs on a district of one site, with their verdicts.
It had to go back to an exact bill however old that was, and two of its known bugs were rules that it had missed.

## Design
1. A run writes 512 bills in a block, so each block has a document of its own. A `FinalDay` lists them, and only
   that makes the day final. One read returns it with the site's leaf.
2. A final bill states its meters and their anchors at the day's start, as a utility's bill states the previous
   reading. A day is then recomputed by itself. Two consecutive days must join.
3. A provisional bill states its row's terms. A final day's rows are the provisional ones with the final energy,
   and the day's rows are what the final bill has beyond them. So the amounts sum to the bill by construction,
   and a wrong sum shows as a day's row with a difference.
4. The day's rows belong to its first interval. A period then never needs a bill from before its start for an
   amount, which validators may have moved.
5. The account must change by each bill, plus the resettlement that it states, which must equal the final bill
   less the provisional ones.

| Option | Why not |
| --- | --- |
| Each interval's terms in the final bill | Each of 79 steps would decode 96 intervals' rows at 40,000 sites, and the provisional bills have them already. |
| Installations derived from the roster | An upgrade's installations, and registers that are interpolated at a join, are in no record. |
| The meters in every provisional bill | About 100 bytes and several objects for each site and interval. A site now gets them once a day, in turn, and after a change. |
| Spreading the shares over the intervals | The ledger has no such amounts, so the rows would be invented. |
| One row for each line of a day | Users would lose each interval's energy and price. |

None of these was built.

## Results
`python -m benchmarks.statement`, on four cores of a loaded machine, for one site of a district with four
validators. The CPU time includes the validator's side, which is about half.

| | Reads | No delay | Round trip of 20 ms |
| --- | --- | --- | --- |
| A day, read in one sequence | 516 | 1.1 s | 11.5 s |
| A day, in 4 parts | 656 | 1.3 s | 5.1 s |
| 30 days, in one sequence | 11,701 | 28 s | 267 s |
| 30 days, in 16 parts | 12,406 | 27 s | 31 s |

Each bill and each row names its predecessor, so the reads were a chain of round trips. A query for a range of
heights would need fewer reads, but would let one request occupy a validator for long.

With real processes, the statements of three sites of the tutorial's park had no difference over a final day with
a silent agent and corrections.

## What failed
`tests/fuzz/test_statements.py` ran 100 random districts with joins, exits, replaced grid connections, faulty bids
and extreme parameters. It found three bugs, and none in the energy.

| Symptom | Cause |
| --- | --- |
| A new site's trades differed. | The count of provisional plans that makes a trade final begins before its join. It now replays those plans with a row of 0. |
| A former grid connection's trade differed. | The ledger gave a late correction's remainder to a successor that had joined one block after the plan. |
| A block raised an exception. | A round of an active set did not ask a grid connection that was held at its offer. |

The first version also accepted any energy that a bill marked as substituted. A bill could thus have replaced a
measured value unnoticed. That is now a difference, unless the site's own readings leave the interval unmeasured.

A provisional `failed_solve` first kept its row in a final day, beside a day's row that took it back. A period that
had only one of the two was wrong, so the lines that the final run charges again are now dropped from the intervals.

## Limits
- A repaired glitch, a substituted value and the pools' totals are taken from the bill. Only an audit checks them.
- A grid connection's energy is recomputed only between two readings on boundaries, since its members' flow
  interpolates any other.
- The first day after an upgrade has no recomputed energy, because its pages come from the migration.
- A feeder's pool shows its total energy to its sites. With two sites, each learns the other's energy in the day.
