# Running for months

## Problem
A validator runs unattended for years, but the longest run so far had covered 8 hours. The goals: 30 simulated days at 400
sites under rolling faults with flat memory, time and quality; under 500 MB a day; restart in 5 s and rejoin in 60 s with a
month of history; an audit 500 times faster than the time that it covers.

All figures are from one 32-core virtual machine whose load average was 25 to 70 from other jobs, so wall times are about
twice those of an idle machine, and noisy.

## Making a month fit
A quarter-hour with 4 validators took 3.7 s, which is 3 hours a month. The guess was that the launcher dominated. It does
not: a validator used 1.9 s of CPU per quarter-hour, of which 0.65 s is the signatures of 6,700 readings, and readings
every minute trigger one or two drift solves on top of the roll. In the launcher, signing and submitting took 0.6 s and
the schedule files 0.13 s per solve. No tuning reaches 1.5 s with that workload.

| Option | Result |
| --- | --- |
| One reading per interval, and clock steps of that length | 0.6 s per quarter-hour at a load of 25, 1.2 to 1.9 s at 55. Chosen for the month. It has no drift solves. |
| Files for 2 solves in 50; replicas compared at 1 height in 50 | Saves 0.13 s and 1.9 MB per solve, and 98% of 4 ms per height. The tip's hash still covers the chain. |
| Freezing the launcher's garbage collector | The schedule files take 129 ms instead of 156. Not kept. |

A simulation also has too few blocks: it skips a minute at a time, whereas a real ledger has a block every 2 s. So
three runs were needed, none of which is a real month:

| Run | Validators | Readings | Blocks a day | Shows |
| --- | --- | --- | --- | --- |
| Month | 4 | Every 15 min | 1,350 | Trends |
| Day at the real block rate (the pacer's step patched to 4 s) | 4 | Every minute | 41,000 | Bytes, audit, statement, restart |
| Day | 31 | Every minute | See below | Memory and faults at full size |

A step of 2 s failed: it needs two blocks, block time allows one, and the run fell back to wall-clock speed.

## Resuming
- Rolling every disk back to a consistent copy would resume exactly, but needs the sites' solvers serialized, and tests
  nothing. Not built.
- Chosen: the validators restart from their disks, and the launcher keeps only meters, device states and the report.
  Readings signed after the checkpoint may be on the ledger, and signing them again could differ by 1 Wh, which is
  equivocation. So each meter skips 100,000 sequence numbers, and the clock resumes past a bound that is written ahead.

The first version waited for every site to reach all its validators, and so hung if the run was interrupted during a fault.
The checkpoint holds the whole report, so its cost per solve grows with the run; that would matter at a year.

## What the runs found
- **The log grew with the backfill.** Two minutes after a wipe on day 13 the log held 1.3 GB. The unfinished range at the
  tip pins the log for up to 38 minutes, and everything that the backfill writes comes after it. With a real month that
  is up to the whole uncompressed history, and a restart reads all of it. The tip's range is now sealed unfinished once
  it pins 128 MiB of sealed blocks, and the backfill waits during a seal. Only pausing the backfill at a log limit would
  have stretched a month's backfill to three days; copying the tip's blocks forward would have run on the event loop.
- **An honest feeder was flagged on day 13**, at 6 standard deviations and a residual of 0.8%. The regression had a bias of
  a few thousandths of a standard deviation per sample, which had been corrected independently after the run's code was
  frozen. The run's recorded samples raise the flag with the old code and nothing with the new.
- **Moving a segment could stop all reads.** Found by reading, not by a run: every answer carries every handover's proof,
  and `move-segments` moved those too. It now keeps them, and the documents in force.
- **The launcher kept every boundary reading**, about 90 KB per interval by estimate. It now keeps each interval's totals.
- **A seal went on into a solve**, competing for the interpreter lock on all validators at the same height. It now waits.
  Its gain was not measured.

## Audit and statement at the real block rate
The earlier figure of 1,580 times real time came from a ledger with a sixth of the real number of blocks. At the real rate one
core executes only 645 times faster, at night, when solves are short: 1.5 ms for each idle block, and 0.8 ms to read it.
So the first snapshot of every 8,192 blocks is now archived (1.3 MB, 7 MB a day), execution runs in parallel between them,
and `--from-height` starts at one, which lets audited segments stay away. A validator that was wiped has no snapshots for
the history that it fetched, so its audit is sequential there.

A statement read every header of its period, 1.25 million in a month: 1.7 s for 2 hours, so 10 minutes a month from a copy,
and 20 times its server part from a validator, whose clients get 5% of a core. Three changes:

| Change | Gain |
| --- | --- |
| The archive reader caches its segment's index | 0.8 of the 1.5 s that the server side took under the profiler |
| Headers link the blocks that have flags, and readings are found from each bill's height | Reads grow with the intervals, not the blocks |
| Between solves, clients share half a core more | Up to 11 times for a single reader; not measured |

## Storage against the manual pages
`fdatasync`, `sync_file_range`, `rename` and zstandard are used as documented, with one exception: on macOS `fsync` leaves data
in the drive's cache, so it now uses `F_FULLFSYNC` (not run). A symbolic link to `/dev/full` gives a real `ENOSPC`, and one to
`/dev/null` a real `fdatasync` error, without privileges.
