# Scaling

## Problem
Cost must grow no faster than the job, from 12 to 4,000 sites and from 4 to 100 validators. With 4,000 sites and 31
validators on one 32-core machine, the target for the re-solve's p99 is 30 s, and 60 s with 10 validators faulty.

## Curves
`python -m benchmarks.scaling --seed 62` at e5f48e1, on an otherwise idle 32-vCPU AMD EPYC virtual machine. Each row is one run
of a cold solve and six re-solves, and all their schedules passed the central check (largest gap 0.025%). The 4,000-site row
is the healthy run of the next section.

The per-round columns are a validator's, except the last, which is all sites together. CPU and bytes include the start and the
meter readings between solves, so they exceed a round's own. "Execution" is wall time.

| Sites | Validators | Cold, s | Re-solve p50 / max, s | Rounds | Round, ms | Execution, ms | CPU, ms | Sent / received, kB | Peak, MB | Sites' CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 31 | 0.77 | 0.09 / 0.19 | 3 | 30 | 2.8 | 49 | 38 / 31 | 54 | 36 |
| 40 | 31 | 0.81 | 0.15 / 0.24 | 4 | 38 | 4.5 | 62 | 61 / 43 | 57 | 94 |
| 100 | 31 | 1.18 | 0.23 / 0.36 | 5 | 44 | 7.5 | 58 | 81 / 51 | 64 | 221 |
| 400 | 31 | 2.12 | 0.45 / 0.57 | 6 | 76 | 21 | 108 | 260 / 136 | 90 | 826 |
| 1,000 | 31 | 4.56 | 1.16 / 1.45 | 8 | 148 | 46 | 207 | 574 / 296 | 138 | 1,631 |
| 4,000 | 31 | 17.4 | 5.02 / 6.02 | 10 | 508 | 193 | 774 | 2,240 / 1,150 | 458 | 5,517 |
| 400 | 4 | 1.18 | 0.31 / 0.53 | 6 | 52 | 11 | 77 | 457 / 180 | 85 | 527 |
| 400 | 7 | 1.27 | 0.35 / 0.44 | 6 | 55 | 12 | 75 | 351 / 152 | 85 | 573 |
| 400 | 16 | 1.35 | 0.36 / 0.54 | 6 | 55 | 14 | 74 | 257 / 129 | 85 | 619 |
| 400 | 64 | 4.69 | 1.34 / 1.79 | 7 | 185 | 33 | 149 | 282 / 158 | 93 | 1,164 |
| 400 | 100 | 10.1 | 3.10 / 3.79 | 8 | 403 | 67 | 239 | 351 / 202 | 103 | 1,684 |

A site adds about 0.12 ms to a round, 0.55 kB to what a validator sends in it, and 0.1 MB to its memory. The number of rounds
grows slowly, probably because the balance tolerance is 10 kW at every size. Validators are cheap while each has a core. Beyond 32 they
share cores, and each one's votes grow with the committee, so the round grows with its square on one machine.

## 4,000 sites
`python -m benchmarks.resolve --sites 4000 --seed 73 --faults MODE --solves N` at feeaa80, on the same kind of machine. The faults
hit the leader and the next nine, from the first re-solve on. With so few solves these are not percentiles.

| Faults | Target, s | Re-solves, s | Peak of any validator, MB | At ac4c3f2, seed 61, s |
| --- | --- | --- | --- | --- |
| None | 30 | Ten, from 3.6 to 6.0 | 475 | 4.6 to 6.2 |
| `crash` | 60 | 4.7 / 5.0 / 4.6 / 4.7 | 379 | 4.8 / 5.7 / 3.8 |
| `withhold` | 60 | 15.6 / 8.8 / 4.9 / 6.3 | 683 | 19.7 / 10.4 / 5.8 |
| `mix` | 60 | 27.3 / 7.0 / 5.4 / 9.5 | 614 | 28.3 / 8.3 / 6.1 |

The first re-solve is the slow one, since it removes the faulty leaders, and timeouts grow with a block's work. On a machine
that other jobs kept busy it took 29 to 41 s. Separate machines are in [separate-machines.md](separate-machines.md).

Checking these 26 schedules at once did not finish in 290 s; it covered three cold solves, with gaps of 0.035%.
So the healthy and the `mix` run were repeated at 9fb3fe5 with three re-solves, on a machine with other load. They took 5.8 to 10.3 s
and 6.2 to 16.4 s, and all eight schedules passed, the re-solves within 0.025% of the optimum.

In the healthy run a validator used 774 ms of CPU per round and the sites 5,517 ms, with the work between solves included. A
round's 508 ms are 200 for the sites' local steps and the relays, 47 for collection, 193 for execution and 73 for the votes.
The sites alone need 172 ms of all 32 cores, and execution 80 ms with 32 processes
([exchange-execution.md](exchange-execution.md)), so the floor on this machine is about half of the measured round.

## What broke at 4,000 sites

| Failure | Cause | Change |
| --- | --- | --- |
| A site host died while connecting | uvloop closes a cancelled connection attempt without calling `connection_lost`. With over 1,024 ready sockets libuv polls again within one iteration, so a whole handshake had ended before the timeout's cancellation arrived. The next send raised. My first test, with slow iterations but few sockets, did not reproduce it. | The handshake starts only after the attempt has returned (ef74b24). |
| Start-up took 49 to 64 s on a busy machine | Each host began 1,375 handshakes at once. They passed their timeouts together and were repeated. | Four sites connect at a time (41224e0). Start-up takes 16 to 20 s on an idle machine. The gain alone was not measured: one later run on a busier machine still took 51 s. |
| A tenth of a site host's samples were threads that sync the solve's number | 4,000 syncs on one disk, which no real district has. | One sync per process (41224e0). |
| After a stall with 2,000 sites, one block had 31,000 readings | A client without a receipt resends through f + 1 relays, and every validator checked every copy. | Verified entries are remembered (7ae0a01). That was not enough; see below. |

### A stall became a permanent halt
One run under `--faults mix` on a busy machine finalized no block for 120 s, and its repetition passed. My first guess was
that executing a large block took longer than the 2 s in which a vote must follow the block's time. But a validator reads its
clock before it executes, so that time never counted. Logging each term showed the cause, with the validators pinned to 10
cores: after a few seconds without a block, every meter resends its reading through f + 1 relays every 4 s, and each copy
became a new batch. The pool grew to 155,000 entries, and the validators were too busy with them to vote within the 2 s.
So the stall sustained itself.

| Option | Verdict |
| --- | --- |
| Judge a block's time when its proposal arrives | Not built. The pool would still fill, and a leader could age its block by withholding a batch. |
| A relay skips an entry that another relay's batch holds | Not built. A faulty relay could censor an entry by showing its batch to the standbys only. |
| Clients back off | Not built. Without headers a meter cannot tell a stall from a censoring relay. |
| Each relay has a window of unfinalized entries, and the rest wait in its queue, where copies merge | Chosen (2d8a6ed). Bids are exempt. The price: one relay passes 256 other entries per block, or twice its share. |

The test pauses 11 of 31 validators for 30 s at an interval's boundary, with 4,000 sites and the validators on 16 cores
of a busy machine. One run each:

| | Entries in a pool | After the quorum's return |
| --- | --- | --- |
| Without the window | 75,000, rising to 160,000 | No block in the 90 s until the run was stopped |
| With it | 5,565 | The next solve was published after 9 s, of which it took 6.3 |

## Commands
One run each at e5f48e1 on the idle 32-core machine, with start-up. [soak.md](soak.md) has the long audits, and
`journal/soak.md` the reads at old heights.

| Command | Small, s | Large, s |
| --- | --- | --- |
| `scenario generate` | 0.34 (12 sites, 3 days) | 2.2 (4,000 sites, 366 days) |
| `scenario check` | 0.38 | 2.1 |
| `audit` | 4.2 (an hour, 31 copies) | 161 (a month, one copy, 8 cores) |
| `statement` | 1.1 (an hour) | 28 (a month, 8 cores) |
| `read schedule` | 0.69 | 400 clients at once hold it after 0.8, or 1.2 with their handshakes (8 cores) |
| `demo` | The first line after 2.6, the district after 6.6, the first schedule after 9.0 | 37 in all |

The 400 clients share one process, whose own CPU time is all of that time. In one burst of six the slowest took 5.3 s, which
matches a read's timeout; that soak had rolling faults. The statement's profile is flat: 5.5 verified reads per interval, and no
function above a sixth. Commands on a simulation's output imported the solver for a file's name, 0.5 s (d6ec5ad).

## What breaks first beyond them
These are extrapolations; nothing above 4,000 sites or 100 validators was run.

| Limit | Reached at about |
| --- | --- |
| A validator must vote within 2 s of a block's time, and a round waits at most 2 s for bids. Readings that wait behind a stall make the largest blocks. | 10,000 sites on one machine, or 4,000 on one that is three times slower |
| The 60 s of a solve: the first one under ten mixed faults, and then the cold one | 9,000 and 14,000 sites on one machine |
| Powers are 32-bit watts, which the generated district's energy centre exceeds | 8,000 sites |
| 1 GB for a validator | 9,000 sites, or 6,000 under faults |
| 100 Mbit/s carries a round's 2.2 MB in 180 ms, and 20 Mbit/s in 0.9 s, which is 26 s of a cold solve | 9,000 sites at 20 Mbit/s |
| Each validator checks two quorums of signatures per block, and each site holds f + 1 connections. The format allows 256 validators. | 250 validators on one machine, where a round would take 2.5 s |

## A design for 40,000 sites
A round at that size has 34 MB of bids, 7.7 million values, and about 2 s of execution on one core. Three costs are
linear in the sites at every validator: receiving, executing, and checking the signatures of the published bids and of
the readings. In order of effort:

1. **Use a validator's other cores.** Admission, the convexity check and the requests are independent per site, and only
   192 sums per market quantity join them. Workers that each own a range of sites, with its batches and its subtree of the
   Merkle root, divide execution and signature checks by their number, and integer sums keep the result identical. With 16
   cores a round costs what 2,500 sites cost now. No promise changes. Each validator still receives every bid, so it needs
   1 Gbit/s, and about 4 GB.
2. **Stop sending what has not changed.** A site that repeats its vector, or has no flexibility, would answer once per
   solve. Readings that match the schedule would be sent once per interval.
3. **Scale the fixed times with the measured round**, and widen powers to 64 bits. That removes the first three limits above.
4. **Two levels, beyond that.** Ten districts of 4,000 sites, each with its own committee, bid their certified sum as one
   site of an upper exchange. The exchange problem nests exactly, so one round remains one round of each level, with two
   finalizations in sequence. It removes the bandwidth limit and hides bids from other districts' validators. But the
   fault bound then holds per committee, and 11 faulty validators of one committee can falsify its sum, so this changes a
   promise and comes last.

More validators need the opposite: fewer messages. Votes collected by the leader were slower at 31 validators
([round-latency.md](round-latency.md)), but with aggregate signatures they would make a round's votes linear in the
committee, and a site would hold f + 1 addresses instead of f + 1 connections.
