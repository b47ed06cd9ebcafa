# Round latency

## Problem

The first target was 200 forced rounds in 10 s, or 50 ms a round, with 400 sites and 31 validators on 32 cores.
At a3e2164 they took 13.9 to 15.5 s; the sections from "Slow links" on have the later work, the last
one the current profile and roofline, and `docs/performance.md` the current figures. Unless a figure says otherwise, it is from an otherwise idle 32-vCPU
AMD EPYC virtual machine, with the versions alternating:

    python -m benchmarks.resolve --solves 0 --min-rounds 200 --seed 21

The machine's host has other tenants, and one commit varies from 15.6 to 26.0 s. Compare only within a row.

| Change | Before, s | After, s | Note |
| --- | --- | --- | --- |
| MAC authenticators (19ec697) instead of all signatures checked everywhere (253578f) | 33.94 / 32.33 / 33.36 | 25.96 / 23.65 / 23.17 | Execution took 52 ms a round in both. |
| Allocator and collector tuning (1b7b49f) | Not run on the same machine | 25.14 / 25.08 / 26.41 | No visible gain. |
| The rewritten exchange (cab7450), batch compression (0c927a9), fewer standby pushes (32e0b1b) | The row above | 21.40 / 19.46 / 15.96 | Execution took 18-22 ms. |
| Blocks of 50 sites (b63cf47) | 21.40 / 19.46 / 15.96 | 21.50 / 16.01 / 17.70 | Inside the range; see below. |
| 152df02 to a08da97: the next section, without the blocks | 19.76 / 26.01 / 18.20 / 16.38 | 18.67 / 18.25 / 16.72 / 14.71 | A busy host. |
| 152df02 to a3e2164: the next section, with the blocks | 18.85 / 15.89 / 15.64 | **14.73 / 13.87 / 15.52** | A validator's CPU per round fell from 55-64 to 49-50 ms. |

The last two ranges also contain unrelated commits, such as the salt in each request.

## Each change's own gain

"Replay" is the CPU time per round on 90 recorded rounds, in one process on a busy machine. "Short runs" are
solves of about 70 rounds on the idle machine, in ms per round, with one setting switched at a time.

| Change | Gain |
| --- | --- |
| Batch compression (0c927a9) | 880 to 441 B per entry with byte planes and zstd -1; sent per round 469 to 309 kB. Plain zstd 1 gave 581 B, and time differences with zigzag coding 403 B at twice the CPU. |
| The batch delay restarts with each bid (d6c0ce1) | Short runs: 87.6 / 78.4 / 74.8 to 84.5 / 73.1 / 69.8. |
| Decoders looked up once (3cebd0f) | Replay: parsing 1.7 to 1.4 ms. The cache hashed a union of types for each entry. |
| Byte planes joined one at a time (554c52a) | Replay: unpacking 1.15 to 0.85 ms. |
| Tags checked in one loop (0413cc1) | Replay: 0.74 to 0.71 ms, within the noise. Kept because it is shorter. |
| No convexity check between a site's equal vectors (5103283) | Not measured alone. A third of the sites repeat their vector from the second round on, and the whole check took 1.9 ms per site host. |
| Reported batches looked up once per step (8b15cca) | Not measured alone; at most the 0.5 ms that the loop took. |
| Collector tuning (`validator/hosting/runtime.py`) | Replay: parsing and execution 10.3 to 9.3 ms. Invisible in short runs: 76.4 / 72.3 / 70.5 without it, 84.5 / 73.1 / 69.8 with it. |

**The batch delay** was the largest gain of these, and the CPU profile did not show it. Counting the ledger's
batches did: 52 a round instead of 31, because a relay's 13 bids arrive over more than 10 ms on a busy machine.
Each extra batch costs 30 sends, 30 receives and their steps. A fixed longer delay would let one slow site make its
relay's other bids miss the window. So the delay restarts with each bid, up to 30 ms, and the extension ends 20 ms
before the relay's own window. The price: sites that trickle bids at half of all relays can hold back the batches
for 30 ms instead of 10.

## Roofline at a3e2164

All 32 vCPUs are busy at once, and that slows every operation. These are CPU times; the ranges are over six runs,
and three for execution.

| Operation | One process | 32 processes |
| --- | --- | --- |
| Ed25519 verify | 60-71 us | 89-104 us |
| Ed25519 sign | 22-24 us | 34-40 us |
| SHA-256 of 2.4 KB | 2.0-2.4 us | 2.4-3.0 us |
| Loopback TCP send and receive, without TLS or a wake-up | 9-12 us | 11-12 us |
| `benchmarks.execute_block`, 400 sites | 7.2-8.6 ms | 11.8-14.9 ms |

Each vCPU carries about one validator and one site host. The floor is their counts times the loaded unit costs,
without fsync. The measured column is the 13.87 s run.

| Stage | Work per vCPU | Floor, ms | Measured, ms |
| --- | --- | --- | --- |
| Bids relayed | A certificate 2.0; 12.5 local steps 3.5 and signatures 0.5; 13 bid checks 1.3; 26 messages 0.3 | 7.6 | 18.5 |
| Proposal received | 30 batches 0.4; for 400 entries, unpacking 0.9, parsing and hashing 1.4, MACs 0.7 | 3.4 | 15.0 |
| Executed | One block | 14 | 16.9 |
| Notarize sent, notarized | 20 checks 1.9; 30 messages 0.4 | 2.3 | 6.3 |
| Finalize sent, finalized | The same | 2.3 | 12.6 |
| Round | | 30 | 69.3 |

A stage also contains the wait for the slowest process. The last one contains the pushes to the sites, and
competes with site hosts that have already begun the next round.

The machine is 76% in user code, 6% in the kernel and 18% idle. A 69 ms round is therefore 57 ms of CPU per vCPU.
Perfect scheduling would still miss the target, and at this utilization it needs 41 ms. The floor does not rule
that out, but 16 of the 27 ms above it would have to go, and no item of those exceeds 3 ms: they are the
interpreter, TLS and the event loop around some 250 messages and 400 entries.

## Profile at that time

Sampled CPU time in ms per round, before the changes from 3cebd0f on.

| A validator | 39 | A site host | 10.7 |
| --- | --- | --- | --- |
| `execute_block`: update 3.7, convexity 2.5, request document 2.5, gradients 0.8 | 12.4 | Local steps, of which scipy's matmul dispatch is 1.0 | 3.2 |
| Receiving batches: unpack 1.4, parse and hash 1.7, MAC 1.1, pool 0.9 | 5.6 | The sites' own convexity checks | 1.7 |
| Ed25519: 40 votes, 13 bids | 4.6 | The certificate | 1.5 |
| Socket sends / receives | 2.9 / 2.4 | Signing | 0.7 |
| Overhead of `step` | 2.5 | MACs | 0.4 |
| Announcing / the log / freeing the old state | 1.2 / 1.1 / 0.9 | | |

Within execution, the costliest line is the hash of the request leaves, at under a tenth.

## What failed, and wrong guesses

Short runs, in ms per round. The first series had a base of 84.5 / 73.1 / 69.8, and the second one of
102.4 / 84.8 / 72.9, with the host busy during its first two repeats.

| Option | Series | Result | Verdict |
| --- | --- | --- | --- |
| Site hosts at nice 10 | 1 | 77.1 / 73.6 / 70.4 | No gain; the finalize stage did not shrink. |
| `SCHED_BATCH` | 1 | 76.9 / 72.3 / 71.0 | No gain. |
| ... and each process pinned to a core | 1 | 73.6 / 69.2 / 68.8 | Up to 5% when the host is quiet. Not adopted: a pinned process cannot leave a core that something else uses, and no real district gains. |
| Pinned, with one relay's sites per site host | 1 | 74.2 / 72.3 / 68.7 | No better than hosts balanced by cost. |
| Huge pages for malloc | 2 | 86.5 / 74.1 / 73.3 | No gain in the quiet repeat. |
| No step after a vote that completes no certificate | 2 | 77.1 / 76.6 / 74.8 | No gain in the quiet repeat. |
| Pinning, `SCHED_BATCH` and the last two together | 2 | 79.0 / 68.6 / 69.8 | No better than pinning. |
| Votes collected by the leader (fc4955c, removed by 5a966c8) | 2 | 79.9 / 86.5 / 79.5 | 7 ms slower in the quiet repeat. |

- **Collected votes save messages, not checks.** Everyone still verifies 21 signatures per phase, but only after
  the leader has. The wait for the notarization grew from 4-5 to 9 ms, and the idle share from 18% to 25%.
- **Page faults were not why execution took 52 ms.** Priming the allocator saved about 60 faults a round at 400
  sites and none at 4,000. a08da97 removed it.
- **Request leaves encoded on access** (604aac0, removed by 558580a) avoid writing 2 MB a round. The replay took
  9.1-10.6 ms before and 9.2-9.9 ms after.
- **Removing the blocks of 50 sites (7a9f525) was a mistake**, undone by a3e2164. One process is faster without
  them, at 400 and at 4,000 sites, and short runs tie (75.2 / 70.2 / 72.4 without, in series 1). But with 31
  processes at 4,000 sites a block takes 140 / 127 / 103 ms with them, and 295 / 161 / 323 ms without. A benchmark
  of memory traffic needs the real number of processes.
- **Zero-width market rows** are only 8% of all rows in winter-400, too few for a second array layout.

## Not tried

- 32-bit steps would make the requests a third smaller, and save under 1 ms. They change the wire format.
- MACs for votes, with signatures checked only when a certificate is passed on, would save up to 2 ms in the
  notarize phase. They change what a tally holds. Sites need the finalize signatures in any case.

## On separate machines

Validators on 2-vCPU machines need about 60 ms of CPU per round, on one thread, and the slowest of them sets the pace: its
sites get their requests late, and the round awaits them. 200 rounds took 18.8 s on the LAN before the last changes and
19.4 s after them, on different machines.

At 20 Mbit/s and a 20 ms round trip, one set of machines needed 294 ms a round before the relay's batch delay was extended
(d6c0ce1), and another 348 ms after it, which misses the solve's 60 s. On a third set, alternating runs of about 65 rounds
gave 310 and 322 ms with that change, and 287 and 300 ms without. So it gains 3 to 5 ms on one machine and loses about 22 ms
on a slow link, probably because an early partial batch keeps the link busy while the other bids arrive. The bytes alone
took 123 ms there.

One run of three re-solves with 4,000 sites on the LAN took 5.8 to 7.1 s each, and 22.3 s cold. Execution was 214 ms of a
587 ms round, and a validator's memory peaked at 700 MB.

## Slow links

The kernel at hand has `tbf` but no `netem`, so it cannot add a delay. `benchmarks/link_model` holds each write at its
receiver until a modelled arrival time instead, and limits each validator's outgoing rate. It models no incoming rate, no
loss, no tunnel and no slower machine, and all processes share 32 cores. **Its figures compare designs; they do not predict
separate machines.**

Milliseconds per round at e18b00c, on an idle 32-vCPU AMD EPYC (family 25), with one change switched off at a time. Every
schedule was checked.

| Link, rounds | All changes | Switched off | Result |
| --- | --- | --- | --- |
| None, 100 | 72.7 / 71.3 / 65.7 | Executing ahead | 69.8 / 67.6 / 66.5 |
| | | Fewer statuses | 74.9 / 63.4 / 64.7 |
| | | The batch delay's restart | 70.8 / 67.4 / 69.9 |
| 10 ms, 100 Mbit/s, 50 | 86.9 / 85.2 / 85.0 | Executing ahead | 95.7 / 99.1 / 98.3 |
| 20 ms, 20 Mbit/s, 40 | 168.1 / 171.1 / 171.2 | The batch delay's restart | 175.9 / 176.0 / 174.8 |

- **Executing ahead (2ddf0c7) gains 12 ms at a 10 ms round trip, and nothing on one machine**, where it may cost up to 3 ms:
  no core is idle there. It hides the acknowledgement and the proposal behind the execution. The obstacle was the block's time,
  which the leader now announces one proposal earlier. A preview from the leader would have hidden only one of those two
  delays. The leader does not execute ahead, since its proposal would then wait for that.
- **The batch delay's restart now gains 5 ms at 20 Mbit/s**, where it had lost 22 ms on separate machines. Batches have a third of their
  former size (`wire-compression.md`), so an early partial batch has little left to overlap. No rule by link speed was needed.
- **Fewer statuses (fe19eea) gain nothing measurable here.** They save about 13 of 220 sends and receives in a 60 ms round, and
  are kept for machines where those cost more. Leaving out peers that lag, too, took a solve under `withhold` from 2.9 to 3.5 s in
  `tests.simulator.timing`.
- Not measured alone: readings wait for the next bids' batch, and the old state is freed after the announcement (0.7 ms).

## What failed or was left out on slow links

- **Postponed checks of notarize votes** (8b7e4c1, removed by f67d910). The last validator to execute often finds the finalization
  waiting, and could skip 20 checks, a sync and 30 sends. In `tests.simulator.timing` that gained 1 to 2 ms a round. But under `withhold`
  the honest validators need each other's every vote: an honest leader was replaced in 9 of 9 seeds instead of 1, and the
  solve took 1.1 to 2.2 s instead of 0.75 s.
- **Signature checks on a second thread** take 0.8 to 1.2 ms instead of 1.6 ms for 20 votes, if all 20 are there at once. That is about 2 ms
  a round at best, and needs the postponement above. Not built.
- **Sending a request ahead of its certificate** would move 1.8 kB per site, or 9 ms at 20 Mbit/s and 2 ms at 100 Mbit/s, for 13 more
  sends. It would also serve a part of an unfinalized block. Not built.
- **Coalescing writes** has little to merge: in a round each peer gets a batch and two votes, and each must leave at once.
- After these changes a validator's 39 ms of CPU on a loaded machine are: execution 10, Ed25519 4.2, receiving batches 4.0, sending 3.4, receiving
  and dispatching frames about 8, the rest of `step` 3.2. The LAN target of 50 ms leaves no room for that beside five message delays,
  two syncs and the sites' own work, on machines that are half as fast.

## Fewer steps, and less work for a slow validator

A trace on separate machines showed that the slowest relay sets each round's pace. It is late because it executed slowly, and it then
synced and sent two votes, and checked 40, before it served its sites. Three changes followed. Counts are per validator and round.

| Change | Own gain |
| --- | --- |
| Routine messages share a step (e93eb6b) | 9 full steps instead of 27, and about 1 ms of CPU; see the next table. |
| Notarize votes are checked after all input is read (62ab094) | A validator that finds the finalization waiting saves 20 checks. On one machine the mean is 38 to 39.5 checks instead of 40. |
| If the notarization is waiting, both votes share one sync and one write per peer (62ab094) | Saves a sync and 30 system calls, which take 4 to 7 ms on separate machines. On one machine it applies in 1 to 8% of the rounds. |

Unlike 8b7e4c1, the second change drops no vote that would otherwise be cast. Under `withhold`, `tests.simulator.timing` with 13 validators
had the same leader changes as before; the first solve took 2.50 to 2.60 s against 2.40 to 2.65 s, and the second 1.26 to 1.32 s against
1.18 to 1.21 s. With the deferral set to 0, 5 and 10 ms the second took 1.20 to 1.36 s alike.

200 rounds on the idle machine, alternating. In the first run of each of the first two rows, other tenants took CPU time from the host.

| Version | Seconds | The median validator's CPU per round, ms |
| --- | --- | --- |
| Before (92bf0c3) | 13.65 / 12.11 / 11.79 | 47.7 / 43.0 / 42.5 |
| After (a408247) | 16.79 / 11.71 / 11.77 | 47.9 / 41.5 / 41.9 |
| ... without deferred steps | 12.43 / 12.04 / 11.55 | 43.4 / 43.5 / 42.2 |
| ... without the throttle's `thread_time` calls, which is unsafe | 12.14 / 11.78 / 11.94 | 41.9 / 41.5 / 42.2 |

**The wall time's gain is inside the range, and the target of 10 s is missed.** I had expected 4 ms from the deferral, from a profile on an
overloaded machine, where steps took twice as long. The other two changes aim at unequal machines, and were not timed alone there.

### What failed

The replay executes 58 recorded rounds on a busy machine, with the variants alternating eight times. Its figures are the mean over the rounds of
the fastest repeat, in ms: 1.65 for parsing and authenticating the batches, and 5.25 for the execution.

| Option | Result |
| --- | --- |
| One comparison of all tags of a batch | 1.66. The cost is the MACs and the cache misses, not the loop. |
| Each site's limits encoded once per solve | 5.44 |
| The convexity allowance only for negative products, in reused buffers | 5.43 |
| Blocks of 50 or 200 sites instead of 100 | 6.42 and 5.31 |
| Half of the convexity products on a second thread | 1.62 against 1.66 ms of wall time, on synthetic arrays and a busy machine. numpy releases the GIL for only some 20 us at a time. |
| No `thread_time` in the throttle | Nothing; see above. py-spy had put up to 20% of its samples there, since the kernel preempts a process in that call. Sample with `ITIMER_PROF` instead. |

Rejected without building:

- **Notarize votes authenticated by TLS alone.** A validator could then vote finalize on a notarization that it cannot show to the others,
  and with f silent validators they could neither notarize nor nullify that view.
- **No signature check at the relay.** A bid with a valid MAC for the relay alone would make its whole batch fail everywhere else.
- **Bids as columns, without an object per entry.** The hash and the MAC remain per entry. The rest is about 7% of a validator's time, for a second
  path through parsing and admission.
- **Sends on a second thread.** Each of the 30 writes would wait for the GIL, and it is the receivers that wait for them.

## Why the gap stays

Subtracting a run of 24 rounds from one of 200 removes the start-up. A round then takes 56 ms on one machine, and 36 ms of CPU in each validator
and 350 ms in all site hosts. That is 46 ms for each of the 32 vCPUs, which are busy for 82% of the time. At that utilization, 10 s need 8 ms
less per vCPU, since the first 24 rounds take 2 s.

The shares are from `ITIMER_PROF` samples of all 31 validators, over 77 rounds shortly after a408247. The machine was overloaded, so a round had 58 ms of samples;
the third column scales them to 36 ms, which understates the signatures. The floor is the count times the unit cost on a loaded machine.

| Work per round | Share | ms | Floor, ms |
| --- | --- | --- | --- |
| Execution | 24% | 8.8 | 5.8: one numpy pass per operation (`exchange-execution.md`) |
| Receiving 110 frames: wake-ups, system calls, TLS, decoding, limits | 19% | 6.9 | 2.1 for both ends, without a wake-up (`transport.md`) |
| Sending as many | 12% | 4.4 | In the row above |
| 400 entries: decompressing, hashing, parsing, MACs, the pool | 13% | 4.7 | 2.9: the replay's median |
| 52 signature checks | 9% | 3.1 | 4.7 |
| The log, without the wait for the disk | 5% | 1.8 | Not computed |
| Nine steps, the tally, the relay, freeing the old state | 18% | 6.3 | Not computed |

The floors sum to 16 ms, so physics does not rule the target out. But the profile is flat: apart from the signature check, the `write` and the
loop's `recv`, no line has 2.5% of the samples. The largest excess is in the messages, which cost five times what they do in a tight loop. The likely cause is that each of some
30 wake-ups a round finds its caches cold; the same replay takes 5.3 ms at best and 10.7 ms at the median on a shared machine. The two designs with other message counts, collected votes and direct sends
(`dissemination.md`), were both slower here. What remains is compiled code for the frame path and the exchange, which the project excludes.

On separate machines the limit is a chain, not a sum. At 0d558f9, with a 2 ms round trip and syncs of 2 to 8 ms, 200 rounds took 14.1 and 14.6 s:

| Part of a round | ms |
| --- | --- |
| Request, the site's step, bid and batch delay | 16 |
| Waiting for the slowest relay's batch | 18 |
| Execution, and the proposal | 18 |
| Two votes, each with a sync, 30 writes, a message delay and 20 checks | 21 |

The second row is the difference between the machines: the same execution took 12 ms on most and 20 to 35 ms on the slowest. Without it a round would take
about 55 ms, so the target needs equal machines as well as 5 ms less.

## At e0d51f1

No change since a408247 was aimed at a healthy round, apart from running a site host's local steps before its first send (0acd466).
Six runs on one machine took 9.29, 9.35, 9.60, 11.18, 12.40 and 13.17 s, and three on another 11.5, 15.5 and 16.1 s. In the three slow runs of the
first machine, a validator also needed 6 to 22% more CPU time for the same work, and in the two slow ones of the second its vCPUs waited for
the host for over 200 s in all. So the target holds on a quiet host, by 4 to 7%, and is missed otherwise.

The LAN took 12.9 and 13.1 s, which is 4.1 times the speed of BFT-SMaRt and still misses 10 s. The roofline does not prove that gap necessary.
It shows what closing it takes: 15 of 65 ms, from a chain in which execution counts twice (each validator's own, and the slowest relay's
excess), execution is within a factor of 1.5 of one numpy pass per operation, and a second thread gains nothing. Two more ways to shorten the
chain were considered and not built:

- **Sites choosing the relay that answers first.** A Byzantine relay wins that race (`relay-failover.md`), and the trace limits the gain to 8 ms.
- **Local steps on the notarized block, overlapping the finalize votes.** It would hide up to 10 ms on shared site hosts, and under 3 ms for a site with its own
  CPU. It serves a block that is not finalized, which the protocol forbids.

## Four more variants, for a target of 7 s

02b4633 has them behind `GRIDQUORUM_ROUND_VARIANTS`, and b1cc766 removes them. The runs alternated, and every schedule was checked. The host was quiet only
during the second repeat, so the stages are from that one.

| Variant | 200 rounds, s | The median validator's CPU per round, ms | What it showed |
| --- | --- | --- | --- |
| None | 16.64 / 13.35 / 14.51 | 61.6 / 49.1 / 51.0 | Bids relayed 24 ms, collected 12, executed 18, both votes 13 |
| Fewer messages: 8 relays, so 240 batch messages instead of 930 | 14.30 / 13.37 / 15.49 | 43.6 / 40.6 / 43.5 | The relays' CPU rose to 57 ms, and they set the pace. |
| Fewer wake-ups: the loop sleeps 1 ms after each step that leaves nothing due | 15.55 / 13.13 / 15.42 | 54.4 / 46.2 / 52.5 | Up to 3 ms less CPU, and 1 ms more before each of the proposal and the notarization. |
| Fewer checks: none for notarize votes, and syncs on a thread | 14.49 / 12.97 / 14.88 | 52.8 / 48.0 / 53.2 | Each wait for a certificate fell by 1.3 ms, and each vote left 1 to 2 ms later. |

All are inside the range of the unchanged round, and none was kept. The last one is unsafe, and only bounds the gain of any cheaper
authentication of those votes.

I had expected the most from fewer relays. They save 17% of the median validator's CPU, but a round is a chain through its busiest validator, which then
handles 50 bids and updates instead of 13.

**7 s is 35 ms a round, and no change to consensus reaches it.** Without both votes, the quiet run would still take 54 ms. The sites and their
relays take 36 ms before execution can start, and the site hosts alone use 15 ms of each vCPU. A new profile was as flat as the last: execution
is 22% of a validator's time, and all signature checks 7%. For that reason a single voting phase when all 31 validators agree, as in SBFT, was not built. It would save
at most 7 ms, wait for the slowest validator instead of the 21st, and need a new rule for leader changes.

## Redesigns of the voting, after the kernels

### Where a round goes

Counts per validator and round, from wrappers in all 31 validators on one busy machine, over rounds 31 to 190.

| | At a6c08b2 | With the changes below, up to 42e77da |
| --- | --- | --- |
| Socket writes / reads | 107 / 101 | 106 / 101 |
| Received votes, batches, bids, statuses | 56, 34, 13, 5 | 58, 31, 13, 3 |
| Sleeps / preemptions | 19 / 11 | 17 / 8 |
| Signature checks / signatures / syncs | 52 / 1.9 / 1.8 | 53 / 1.9 / 1.9 |
| Steps, and full ones among them | 29 and 9.6 | 25 and 5.0 |

`ITIMER_PROF` gave the second column 41 ms of CPU, a tenth of it in the kernel: execution 7.9, receiving frames 6, checking and pooling batches 5.0,
sending 4.7, Ed25519 4.7, and the steps' decisions with the log and the commit 6.

The critical path on the LAN (31 machines with 2 vCPUs, at cbfe32d) follows, in ms after the median validator's commit. The clocks were aligned by the notarizations.

| Event | First | Median | 21st | Last |
| --- | --- | --- | --- | --- |
| Own batch sent | 8.9 | 16.9 | 19.2 | 30.0 |
| All bids held | 33.9 | 36.5 | 36.9 | 39.2 |
| Proposal received and executed | 43.5 | 47.2 | 48.9 | 61.1 |
| Notarize vote sent | 45.4 | 50.6 | 52.6 | 64.4 |
| Finalize vote sent | 56.8 | 59.9 | 61.3 | 69.8 |
| Commit | 64.1 | 65.9 | 68.1 | 76.4 |

Both phases take 19 ms of 66. The last relay costs 13 ms, and it is last because it committed 10 ms after the median.

### Seven variants

e611c27 and 7991920 have them in `benchmarks/round_variants`, as patches for runs without faults; the commit "Remove the variants of a round" deletes them. Most are unsafe, and bound what
a safe version could gain. Cells are the mean ms per round after round 30, and every schedule was checked. One machine was idle, on a slow host whose first repeat was disturbed. The LAN had one run of each.

| Variant | One machine | A validator's CPU there | LAN |
| --- | --- | --- | --- |
| None | 77.6 / 70.1 / 68.7, and 77.8 / 69.7 / 70.1 | 46-52 | 67.8, 75.2 |
| One phase: the notarize votes of all 31 finalize | 81.9 / 73.7 / 87.9 | 47-55 | 68.6 |
| The leader proposes without acknowledgements | 118.0 / 72.1 / 71.5 | 48-62 | 69.9 |
| Both of those | 77.8 / 69.9 / 68.9 | 44-47 | |
| A follower collects the votes, and broadcasts them unchecked | 71.6 / 68.6 / 70.5 | 44-45 | 79.3 |
| No vote's signature is checked | 69.1 / 68.4 / 64.0 | 42-45 | 64.8 |
| Syncs and writes on threads | | | 81.4, 73.4 |
| No sync at all | | | 71.1 |

- **One phase gains nothing.** I had expected 6 ms. It waits for the last of 31 instead of the 21st, so a round has two barriers at the slowest
  validator: 17 ms from the median vote to the commit on the LAN, against 16 for both phases. Its proof also has 31 signatures. A safe version
  would need a second notarize vote after a split, as in Kudzu.
- **Acknowledgements are nearly free**, since followers execute meanwhile. Under `benchmarks/link_model` at 20 ms and 20 Mbit/s, one run on a busy machine took 159 ms
  without them and 164 with them. Without them, a bid whose MAC passes only at the leader would stall its view. The one-phase variant did not finish in that series, and I did not find out why.
- **A collector saves 58 sends and 58 receives, but only 3 ms of CPU**; the variant also sends more statuses. Unlike fc4955c it forwards before it checks, and is not the leader, so it no longer
  loses on one machine. On the LAN its two extra message delays make the phases take 30 ms instead of 19.
- **Unchecked votes are the only gain, 1 to 9 ms**, and I found no safe form. A validator that has voted finalize cannot vote nullify, so it must be able to show the
  notarization. Only all 31 unchecked votes guarantee 21 valid ones.
- Without syncs the two vote stages fell from 6.0 to 1.1 ms, which the LAN's noise hid. Syncing the finalize vote ahead, with the notarize vote, would leave a restarted
  validator unable to nullify a view that is never notarized. These runs write to new log segments, whose syncs take 2 to 3 ms a round more than recycled ones (`storage.md`).

Rejected on paper: followers that vote on their prediction without a proposal. It saves two message delays, but any relay could split the votes, and with them end an honest term.

So no voting rule changed. On one machine a round takes about a validator's CPU time plus a site host's, divided by 0.9, whatever the message pattern.

### What was kept

| Change | Own gain |
| --- | --- |
| One budget per connection instead of three, and a flat CPU charge for a vote (d742ef2) | Not timed alone. It saves 120 system calls and about 200 updates of token buckets a round. |
| Steps that advance a block leave out timeouts, statuses and catching up (9c223e5) | Paired with the unchanged runs above: 81.3 / 70.0 / 71.1 ms without it, and 77.8 / 69.7 / 70.1 with it; 0.8 to 2.8 ms of CPU. |
| No step for a timer that a later step has made needless (42e77da) | 6.2 full steps a round to 5.0, in runs of different pace. |
| Input is read between an execution and its vote, and others' notarize votes are checked after the own one (b3b68e6) | In `tests.simulator.timing` with 13 unequal validators and 10 seeds, 138.7 to 136.0 ms a round. Four faulty modes changed by -1.1% to +1.0%. |

The last change came from the trace. The last relay had often executed, and then spent 10 ms on a sync and 30 writes while the finalization waited in its sockets.
Its first form postponed the checks once per view, which the step that started the execution used up. The second (9a941bf) postponed them while a step had any effects. A validator that
lacks a finalized block has some in every step, so it stepped in a busy loop. The test suite passed, and 9 of 400 fresh seeds failed. Since f0f8a2d only a running job postpones them.

Two tests caught side effects. The heartbeat had learned of a vote in the next full step, so a validator could be silent for 207 ms instead of 200. And the new timing exposed an old race:
a history request went to a peer that still owed a sync response, exceeded that peer's budget, and cost a timeout.

### What remains

At 9a941bf, with 4 vCPUs per validator. The floors are estimates from the unit costs above, the link's delay and rate, and 5 ms for an execution.

| Stage, ms | LAN | Floor | 20 ms, 20 Mbit/s | Floor |
| --- | --- | --- | --- | --- |
| Request, local step, bids checked | 11.8 | 6 | 44.1 | 35 |
| Batches sent and checked, and the last relay | 17.6 | 6 | 38.0 | 35 |
| Execution, acknowledgement and proposal | 11.5 | 5 | 36.5 | 21 |
| Two votes | 16.8 | 9 | 37.0 | 28 |
| Round | 57.7 | 26 | 155.6 | 119 |
| Target | 50 | | 150 | |

On the slow link the proposal comes 26 ms after a follower has executed, so that is where to look next: a follower acknowledges only once it holds every batch. Syncing the vote on the predicted block
during that wait would also gain 3 ms, but a logged vote would have to be replaceable until it is sent.
