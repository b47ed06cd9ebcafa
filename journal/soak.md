# Running for months

## Problem
A validator runs unattended for years, but the longest run so far had covered 8 hours. The goals: 30 simulated days at 400
sites under rolling faults with flat memory, time and quality; under 500 MB a day; restart in 5 s and rejoin in 60 s with a
month of history; an audit 500 times faster than the time that it covers.

The last section has the final runs. Unless stated, the other figures are from one 32-core virtual machine whose load average was 25 to 70
from other jobs, so their wall times are about twice those of an idle machine, and noisy.

## Making a month fit
A quarter-hour with 4 validators took 3.7 s, which is 3 hours a month. The guess was that the launcher dominated. It does
not: a validator used 1.9 s of CPU per quarter-hour, of which 0.65 s is the signatures of 6,700 readings, and readings
every minute trigger one or two drift solves on top of the roll. In the launcher, signing and submitting took 0.6 s and
the schedule files 0.13 s per solve. No tuning reaches 1.5 s with that workload.

| Option | Result |
| --- | --- |
| One reading per interval, and clock steps of that length | 0.6 s per quarter-hour at a load of 25, 1.2 to 1.9 s at 55. Chosen for the month. It has no drift solves. |
| Files for 2 solves in 50; replicas compared at 1 height in 50 | Saves 0.13 s and 1.9 MB per solve, and 98% of 4 ms per height. The tip's hash still covers the chain. |
| The sites on two other machines | 0.87 s per solve instead of 1.09 on one 8-core machine. The validators are then the limit, with a flat profile: signatures 20%, sends to sites 22%, execution 17%. |
| Freezing the launcher's garbage collector | The schedule files take 129 ms instead of 156. Not kept. |

A simulation also has too few blocks: it skips a minute at a time, whereas a real ledger has a block every 2 s. So
three runs were needed, none of which is a real month:

| Run | Validators | Readings | Blocks a day | Shows |
| --- | --- | --- | --- | --- |
| Month | 4 | Every 15 min | 1,350 | Trends |
| Day at the real block rate (the pacer's step patched to 4 s) | 4 | Every minute | 41,000 | Bytes, audit, statement, restart |
| Day | 31 | Every minute | 7,700 | Memory and faults at full size |

A step of 2 s failed: it needs two blocks, block time allows one, and the run fell back to wall-clock speed.

## Resuming
- Rolling every disk back to a consistent copy would resume exactly, but needs the sites' solvers serialized, and tests
  nothing. Not built.
- Chosen: the validators restart from their disks, and the launcher keeps only meters, device states and the report.
  Readings signed after the checkpoint may be on the ledger, and signing them again could differ by 1 Wh, which is
  equivocation. So each meter skips 100,000 sequence numbers, and the clock resumes past a bound that is written ahead.

The first version waited for every site to reach all its validators, and so hung if the run was interrupted during a fault.
The next did not wait at all, and its test failed in 3 of 10 runs on a busy machine: the crash that was in force began again at
once, each later site then waited a second for its turn to connect, and the first solve held the last one. Now the sites
connect first, and the faults resume afterwards; 12 of 12 runs passed.
The checkpoint holds the whole report, so its cost per solve grows with the run; that would matter at a year.

## What the runs found
The first month was interrupted on day 25, after 2,409 solves that were all published. A validator's memory was 178 MB from day 8
on, with a peak of 221 MB. A day at 31 validators was interrupted at noon, at a peak of 182 MB.

- **The faults missed the solves.** They began 120 ms after the hour, but a roll starts 3 s after it. Reading the log showed
  that. Since they begin and end during a roll, the next item appeared in the first day at 31 validators.
- **A paused validator took 108 s to catch up**, once in 40 pauses. The timeouts follow a validator's own work on a block,
  by the monotonic clock, so a pause during an execution or a sync counts as work, and the timeout becomes six times the
  pause. I inferred this cause from the code and from the factor; the run had no trace. A sample is now limited to four
  times the estimate plus 500 ms. CPU time would have left out slow syncs and a busy machine, which the timeout must cover.
- **A relay that wakes from a pause forwards its sites' old bids**, which are rejected as `wrong_solve` and count against
  nobody. The verdict first took them for a failure, and now accepts them, like replayed readings.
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

## Two months that failed
These ran on 8-core virtual machines. In the months the sites had two such machines of their own.

### A month
`python -m benchmarks.soak DIRECTORY --reading-seconds 900 --seed 6` at about 4a54774, in one piece: 3,173 solves in 44,874 blocks
and 50 minutes, with 102 faults. No solve failed, and nobody was flagged. **The soak's verdict was a failure**, for the two reasons below.

| Median | Days 2 to 8 | Days 24 to 30 |
| --- | --- | --- |
| Re-solve, s (overall p99 1.11, maximum 1.96) | 0.43 | 0.51 |
| Rounds | 8 | 8 |
| A validator's CPU per round, ms | 64.8 | 65.6 |
| Memory of the validator that never restarted, MB (peak of any: 228) | 159 | **196** |
| A site host's memory, MB | 199 | **226** |
| The launcher's memory, MB | 144 | 150 |
| Cost gap, % (largest of 63: 0.016) | 0.0027 | 0.0027 |
| Mean charge of the stores, % (single days range from 2 to 92) | 36 | 26 |
| Mean zone temperature, °C | 7.6 | 7.5 |

- **Memory grew by more than the 10% that the soak allows.** The validator's rose in steps, on days 4, 8 and 22, and was flat
  between them. That looks like the allocator's high-water mark, and the interrupted month stayed at 178 MB for 17 days. But no heap
  was examined, so a slow leak is not excluded. If it were linear, a validator would reach 300 MB in its third month.
- **The replicas were not all compared.** Three were identical, one of them wiped on day 19. The fourth was wiped on day 29
  and was still fetching: a segment takes 30 to 40 s, so a month takes over 20 minutes, and the comparison waits 60 s for its lowest
  height. Comparing downwards, in the order of the backfill, would make that a timeout per step.

The audit was clean: 11.5 million signatures in 161 s, 16,000 times faster than the month.

| Return from | Count | Votes after, median / worst, s | A round of that solve, against a healthy one |
| --- | --- | --- | --- |
| Pause | 31 | 2.0 / 2.4 | |
| Partition | 31 | 1.1 / 1.7 | |
| Crash | 31 | 2.5 / 3.9 | 1.02, and 1.02 in the next four rolls |
| Wipe | 9 | 2.9 / 4.4 | 1.04, and 1.02 in the next four rolls |

A simulated validator is forked, so a real one adds 0.3 s of imports. These solves end before the validator is back.
`benchmarks.recovery` covers a whole return, but with a short history: 1.001 after a crash and 1.016 after a wipe, three times each.

### A second month
Seed 71, at 2c8abbc until day 3 and then at 6a42cd1. It was resumed on days 3 and 23, and from then on the sites shared the validators'
machine, in half as many processes. So the last week's time and site hosts do not compare with the first's. Of 3,112 solves, only the one
that the first kill interrupted failed. The re-solve's p50 was 0.49 s and its p99 1.17 s, the largest gap of 62 was 0.014%, and the
audit was clean (158 s). **Its verdict was a failure too:**

- The validator held 164 to 178 MB from day 4 to day 23. The new process then held 199 MB after one day, and 226 MB, the peak, on day 30.
  So that step follows the ledger or the workload, not the uptime. In both months it came near the seventh wipe, from which on two
  validators fetched the history at once; that is a guess at its cause. A site host grew from 178 to 220 MB by day 23.
- The slowest of 31 restarts took 5.5 s (median 2.3). The slowest wipe took 4.3 s.
- The validator that was wiped on day 29 was still fetching; the other three were identical.

A round took 1.03 times as long during a return from a crash, and 1.15 times during one from a wipe, which is more than a tenth.

### A day with 31 validators
`--days 1 --validators 31 --fault-hours 2 --sample-spacing 10 --seed 72` at 6a42cd1, with everything on one 8-core machine. All 129
solves were published (p50 2.4 s, p99 6.8 s), the largest gap of 12 was 0.009%, and the replicas were identical. The peak memory
was 218 MB and the archive 170 MB. The audit was clean, and 1,550 times faster than the day.

**It missed the 5 s.** Ten validators return at once, and each has a quarter of a core: they voted after at most 9.9 s (pause), 6.4 s
(partition), 8.6 s (crash) and 5.3 s (wipe). That solve's rounds took 1.5 to 2.1 times as long, since the returning validators use
the others' cores. The day was not repeated with a core per validator.

## The causes
A probe in each process logged `mallinfo2` and the statistics of Python's own allocator every simulated hour. Every second day a
forked copy summed the reachable objects by attribute, and listed the cyclic garbage. Shorter runs had a wipe every 8 hours.
Both guesses above were wrong: the steps needed no second backfill, and there was a leak as well.

### A validator's memory
Reachable objects took 9 MB. The steps were free space in glibc's heap: from hour 1 to hour 55 the resident size went from 85 to
136 MB, and the free space from 16 to 51 MB. glibc raises its mmap threshold to the largest buffer freed so far, so after the first
seal every 8 MiB chunk came from the heap, and the heap kept the largest peak that it had seen.

| Option | Resident MB, without / while serving a backfill | |
| --- | --- | --- |
| Before | 136 / not measured here; 160 to 226 in the months | |
| One arena, and `malloc_trim` after every snapshot and seal | 98 / 99 to 139 | Serving refills the heap at once. At the real block rate, every solve would fault its pages in again. |
| Chunks of 4 or 2 MiB | Not run | A segment grows from 45 MB to 53 or 64 MB |
| A fixed mmap threshold above a round's buffers, one arena, the cached chunk freed before the next is read, and a trim after each seal | 114 / 134 | Chosen. Minor page faults fell by a tenth, at 400 and at 4,000 sites. A trim with a full collection takes 13 to 35 ms of CPU. |

The heap in use still jumped by 8 MB and back, for hours at a time. The guess was TLS buffers of sites that had changed
validator, but the number of sockets was constant. The census showed a second, mid-solve market state: the voter pruned only the
current leader's proposals, so each replaced leader's last one kept a state alive until that validator led again. That is at most
24 MB with 4 validators, but 240 MB with 31, after enough leader changes in the middle of a solve. No run at 31 had been long enough.

### A site's memory
Each solve's problem was in a reference cycle, through a bound method that its solver held. The collector counts objects, not
the bytes of their arrays, and a site host's thresholds are high, so the problems that reached an older generation stayed for days.
A host of 67 sites had 18 MB of reachable objects, and grew to 270 MB in 58 hours. Without the cycle it held 149 MB after 29 hours.
The remaining garbage is uvloop's exceptions of refused connections, which the young generation frees.

### A restart
Of 3.2 s, 2.3 s was the execution of the 187 blocks since the snapshot, at 12 ms each. Opening the store took 0.16 s, and fetching
the 37 missed blocks 0.7 s. A soak's blocks are nearly all rounds, so up to 256 of them explain the 5.5 s. The default is now a
snapshot every 128 blocks: the longest replay seen was 1.4 s. 64 would halve that again, but the snapshots' writes, now
about 0.4 GB a day, would double, and more of them would overlap a solve. A solve has no checkpoint, so a crash in a very long one adds its rounds.

### A wiped validator's cost
A peer spends 8 ms on the snapshot, and 2 ms on each later request. The guess was that the rest is the simulator: it removed the old directory when
the validator returned, on the disk that the others use. Removing 2 GB takes 0.6 s, longer than the solve, and raised the mean
`fdatasync` from 2.7 to 5.2 ms, of which a round has two. The files are now removed at the kill. **That was not the cause**, or not
the main one: the final month has the same slowdown.

### The backfill
It fetched 6 MB/s from an idle district, although one response of 1.3 MB takes 20 ms. That pace exceeds the peers' budgets; a request
over the budget is dropped, and cost a timeout of 2 s. It also drained the budget that the same validator needs to fetch a batch.
The backfill now waits until a peer's budget has regained the last response. One day's history took 52 s with 18 dropped requests, and
now takes 19 s with none. A range of 200 MB is still sealed up to four times while it fills; a real ledger's ranges are too small for that.

### Smaller changes
- Publishing a seal takes 50 to 290 ms on the event loop, for syncs and removals. It now waits for the end of a solve, like the seal.
- The audit restored each snapshot twice, and read it three times. It now restores it once. The first read stays, since the ranges of
  the parallel replays depend on which snapshots are intact.
- The verdict accepted any number of `wrong_solve` rejections. A site may now have three per paused validator, which is how many rounds it
  stays unheard before it broadcasts. In 16 days the largest count was 7, against a limit of 51.

A soak of 16 days, before the voter's and the backfill's fixes and at a load of 25 to 55, passed: a validator held 128 MB in the first week and
134 MB in the last, a site host 117 and 121 MB, and the slowest of 17 restarts took 3.3 s.

With the voter's fix, the reachable objects stayed under 10 MB, and a validator that served a backfill held 125 MB.

## The final runs
`python -m benchmarks.soak DIRECTORY --reading-seconds 900 --seed 84` at e0d51f1, in one piece, with everything on 12 cores of the 32-core
machine. Other jobs kept the remaining cores busy, and shared the disk. It had 3,159 solves in 46,593 blocks and 102 faults. No solve
failed, and nobody was flagged. The four replicas were identical, the audit was clean (11.5 million signatures in 126 s), and **the verdict was a pass**.

| Median | Days 2 to 8 | Days 24 to 30 |
| --- | --- | --- |
| Re-solve, s (overall p99 1.17, maximum 2.13) | 0.42 | 0.50 |
| Rounds | 7 | 8 |
| A validator's CPU per round, ms | 63.7 | 63.1 |
| Memory of the validator that never restarted, MB (peak of any: 160) | 122 | 129 |
| A site host's memory, MB | 113 | 118 |
| The launcher's memory, MB | 142 | 145 |
| Cost gap, % (largest of 63: 0.013) | 0.0046 | 0.0036 |
| Mean charge of the stores, % | 37 | 37 |
| Mean zone temperature, °C | 8.8 | 8.4 |

From day 8 on, the validator's daily median stayed between 125 and 132 MB. The largest site host still gained about 0.2 MB a day, and 3 MB in
the last three days. Its reachable objects were constant over the 16-day run, so that is probably fragmentation; this run had no probe.

| Return from | Count | Votes after, median / worst, s | A round of that solve, against a healthy one |
| --- | --- | --- | --- |
| Pause | 31 | 1.9 / 2.5 | |
| Partition | 31 | 1.1 / 1.7 | |
| Crash | 31 | 1.9 / 3.1 | 1.03, and 1.01 in the next four rolls |
| Wipe | 9 | 1.3 / 2.8 | **1.16**, and 1.00 in the next four rolls |

**A return from a wipe misses the goal of a tenth.** The verdict prints that ratio, and does not check it. It is a median of 65 ms per solve,
and not noise: nine rolls drawn at random reach 1.15 once in 20,000 draws. The next roll alone has a median of 1.09. The cause is open. A wiped validator
listens after 0.1 s, within the solve, and a restarted one only after it. So the candidates are the snapshot's transfer, and the TLS
handshakes of the sites that redial it and are refused until it has rejoined; 400 sites share 12 cores here.

The day with 31 validators was not repeated to its end. On 20 cores at a load of 45 it would have taken half an hour, and was stopped after
27 solves. So the miss of 5 s above stands for ten validators that return at once on a shared machine.

## The figures for release 0.1.0

`python -m benchmarks.soak DIRECTORY --reading-seconds 900 --seed 84`, on 12 cores of that machine while the others were busy: 30 days, 400
sites, 4 validators, 47,000 blocks and 2 GB. That run had the archive format of release 0.1.0. A real month has 1.3 million blocks, and was not run. The last four rows are from
such a month on an 8-core virtual machine, with `python -m benchmarks.reads DIRECTORY` on day 29, while solves ran back to back.

| Item | Value |
| --- | --- |
| Log, spare segments and snapshots | Daily medians of 135 to 215 MB |
| A validator's memory | 122 MB in the first week and 129 MB in the last; the peak of any is 160 MB |
| A restarted / a wiped validator votes, at worst | After 3.1 / 2.8 s (medians 1.9 / 1.3 s), and 0.3 s more to start Python |
| A re-solve during which a restarted / a wiped validator returns | 3% / 16% slower per round (medians of 31 / 9). The latter is about 65 ms, and misses the goal of 10%. |
| A wiped validator fetches the history | A day of it in about 23 s, if no solve runs |
| Opening the store | 0.4 s |
| A verified header / schedule / block at a random height, median | 1 / 7 / 15 ms |
| ... p99 | 19 / 35 / 201 ms |
| Moving / restoring 40 segments (1.8 GB) | 11 / 9 s |

`python -m benchmarks.recovery`, with 400 sites and 31 validators on an idle 32-core machine: a follower that restarts, or
starts with an empty disk, during a solve of 120 rounds slows it by 0.1% and 1.6%, and votes after at most 2.4 s.
