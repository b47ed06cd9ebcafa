# Simulated time

## Problem

A simulated day has 96 rolls and some drift solves: minutes of work in 24 hours. The solves' wall time is the
figure that matters, so they must run at real speed, and the rest must be skipped without changing what the
ledger decides. Three rules constrain a skip:

- A voter accepts a block only within 2 s of its own clock, so a block that is in flight during a skip is lost
  and costs a leader change.
- Drift triggers come from finalized readings, so a skip past unsaved readings would move or lose a solve.
- Outside solves, block time limits the ledger to one block per 2 s, with a burst of 8.

## Options

Only the last was built; the others were rejected on the reasons given, without measurements.

| Option | Verdict |
| --- | --- |
| A clock that runs N times faster | The 2 s tolerance and the 60 s deadline shrink by N, and a solve no longer sees realistic meter traffic. |
| One jump to the next roll | Skips every drift trigger, and submits 15 readings per meter at once, which take 15 blocks. |
| A virtual clock with every process in lockstep | Deterministic, but measures nothing about sockets, syncs or cores. That is a test simulator's job. |
| An offset on each monotonic clock, raised in steps of up to 60 s while the district is idle | Chosen. Timeouts use the monotonic clock and never see a skip. |

A step is taken when no solve is open, the last one is recorded, all readings and site entries have receipts,
and the launcher has seen the highest validator's tip. That validator also reports when its market next needs a
block, so the launcher holds no copy of the trigger rules.

## Cost

On a 32-core virtual machine that other jobs were using (load average 10 to 40):

| District | One 60 s step | Start-up |
| --- | --- | --- |
| 20 sites, 4 or 7 validators | about 35 ms, 1 or 2 blocks | 2.0 to 2.2 s |
| 400 sites, 31 validators | at most 0.3 s, 3 to 4 blocks | 3.5 s |

The full-size step is an upper bound: a run of 4 solves took 33.6 s, of which 19.4 s were solves and 3.5 s
start-up, and the rest holds 30 steps, the schedule files and the comparison of the replicas.

## Processes

`multiprocessing`'s fork server was the first plan, but its children keep it alive, so a stopped validator would
outlive a killed launcher. A worker is therefore its own single-threaded fork server: it imports one role's
modules, forks, and sets `PR_SET_PDEATHSIG` in each child. One machine runs two such workers, so separate
machines use no other code.

Sending the time itself would leave a paused validator behind by the length of its pause when it reads the
message. The launcher sends an offset from the receiver's monotonic clock instead. Each reply bounds that
clock's skew, and a skew whose bounds include 0 is taken as 0, which makes durations on one machine exact.

## What went wrong

- **The backlog after a halt.** A meter has one reading in flight, so a 20-minute halt leaves 20 blocks of
  readings, at 2 s each. The first fix skipped 1 s per poll while the total backlog exceeded two readings per
  meter. One run in two still stalled for 20 s, probably because only the meters of one dead relay were behind.
  Repeated skips could also have outrun a block in flight. Now any one meter's backlog counts, and the clock
  moves to 1.5 s after the last block's time, once per block.
- **Skipping past a restart.** Five simulated minutes pass in 0.2 s, less than a validator needs to reconnect.
  With `f` leaders killed in every solve of a 7-validator district, two of six solves took 2.4 and 2.8 s against
  0.4 to 0.8 s for the others, because the previous victims were still down. A step now waits for returning
  validators, and the same six solves took 0.3 to 0.8 s.
- **Physical repayment in a small district.** The first test expected the meters to show the whole shift. At the
  default `rescheduling_cost_per_kwh` of 0.03, a 20-site district at midnight shed 5.4 of 19.1 kWh and imported
  the rest, with every schedule within 0.1% of the central optimum. The grid connection absorbs a shift whenever
  shedding costs more than that. The test now sets 2.0, at which the meters show the shift.
