# A correction while a later interval is infeasible

## Problem
A correction plans 96 intervals, and no schedule may be unbalanced. So one short interval tomorrow stopped every correction today. All 5 intervals of the park's week
that passed a limit had this cause: a feeder was infeasible at the end of the horizon for an hour and a half.

## Options
Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Relax the infeasible intervals | It publishes, and trades, an unbalanced schedule. |
| Sites sign their rows in force for the later intervals | The end of the horizon has no rows in force. A daily repeat there would be traded as if it were feasible, and would hide that the schedule ages. |
| A schedule with a length | Every reader, the held vectors and the agent's expiry would need the new field, and an old reader would misread the rest. |
| Bids of 0 after the first interval, whose result amends the schedule in force | The exchange is unchanged, since zeros balance. Readers see an ordinary schedule with the old expiry, and a liar's later values never reach it. |

A site still has to value what the first interval takes from its stores and windows. It answers its last prices in the later intervals, near its row, and drops those
values from its bid. Afterwards it follows the nearest plan to its row, so what it cannot make up becomes drift.

The amendment is the retry after a failure in any later interval. It replaces two retries, without margins and with half of the deviation. If the schedule in force
has already missed a roll, the correction starts as one.

A site that bids anything but 0 in a later interval fails the amendment, since nobody can answer it. The failure names it.

## Result
`python -m benchmarks.limits PARK --seed 500 --days 5`: 0 of 480 intervals passed a limit, against 5 before, at the same cost.

## What a live run showed
A published correction cleared `solve_failed`, the schedule's age and the dashboard's notice, although the rolls still failed. It no longer does.

## A contract that falls within the interval
A tariff begins with a plan's first interval, so the ledger never saw the current one. Sending a second tariff from the current interval would race with the next solve's. A tariff
now carries the limits of the interval before it. In a trial of four agents, set-points changed within 1 s of posting the forecast.

The energy already drawn can put the lowered mean out of reach. A retry then has a negative margin, and sheds most of what it can: from 1,000 kW to a limit of 300 kW after five minutes,
the mean was 439 kW where 400 kW was possible. The retry used to take 9/8 of the missing energy off its share, which left nothing when little was in reach. It now takes 15/16 of what is in reach.
