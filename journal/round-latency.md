# Round latency

## Problem

The target is 200 forced rounds in 10 s, or 50 ms a round, with 400 sites and 31 validators on 32 cores.
At a3e2164 they took 13.9 to 15.5 s; the sections from "Slow links" on have the later work, and
`docs/performance.md` the current figures. Unless a figure says otherwise, it is from an otherwise idle 32-vCPU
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
| Collector tuning (`validator/runtime.py`) | Replay: parsing and execution 10.3 to 9.3 ms. Invisible in short runs: 76.4 / 72.3 / 70.5 without it, 84.5 / 73.1 / 69.8 with it. |

**The batch delay** was the largest gain of these, and the CPU profile did not show it. Counting the ledger's
batches did: 52 a round instead of 31, because a relay's 13 bids arrive over more than 10 ms on a busy machine.
Each extra batch costs 30 sends, 30 receives and their steps. A fixed longer delay would let one slow site make its
relay's other bids miss the window. So the delay restarts with each bid, up to 30 ms, and the extension ends 20 ms
before the relay's own window. The price: sites that trickle bids at half of all relays can hold back the batches
for 30 ms instead of 10.

## Roofline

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

## Profile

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
