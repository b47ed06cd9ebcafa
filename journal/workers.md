# Effects and workers

## Problem

A validator did everything on one thread. At 40,000 sites a minute's readings, and the signature checks of a publishing block,
each blocked its event loop for 3 to 4 s, and a full round's execution for about 0.8 s. Meanwhile it sent no status and counted no
vote, so its peers took it for dead. Its parts also sent messages from 18 places, and "sync, then send" was the order of two lines.

## Effects

The parts of a `Node` now write to one `Effects` value: messages, and jobs (a sync, an execution, signature checks). A job is a
function for any thread and a continuation for the node's. New votes exist only in the continuation of their sync, as the responses
of raft's asynchronous storage writes do. The simulator runs the same jobs inline, or with `worker_delay_ms` late and in any order.

- **The store is still called directly.** Appends go to the page cache, and catch-up, reads and the chain read their own writes.
  As effects they would have needed an overlay of unwritten records.
- **The caller takes the effects after each input**, not only after a step. Otherwise the encoding and sending of a large response
  would escape the CPU throttle of the peer that asked for it.
- **It did not get smaller.** I had expected that. The change added about 230 lines, because a sync and an execution that finish
  later need state that a blocking call kept on the stack.
- **It costs about 1 ms of CPU a round**, probably for the extra step between an execution and its vote. With 4 validators, 52 sites and 200 rounds on a busy
  machine, a validator took 16.0 / 15.4 / 16.1 ms before (bfaca0e) and 16.5 / 17.0 / 17.3 ms after (5281e73). The wall times overlap.
- **The padding test caught a regression.** The timeout had started with the step that executed and voted. With the vote in a later
  step, execution no longer counted, and a leader could pad its blocks without limit. It now starts with the execution.
- The simulator's vote checker looked at the block when a vote left. By then the block may be finalized, so it checks the block when the
  vote is appended, and its durability when the vote leaves.

## Signatures

The processes of this section were later replaced by threads (`entry-tables.md`), and the checks of standing bids divided (`signature-checks.md`).

| Option | Verdict |
| --- | --- |
| Threads | PyNaCl releases the GIL for each check, and waits for it after each: 845 us per check beside a busy thread, against 46 with processes. |
| `ProcessPoolExecutor` | Not built. One dead worker breaks the whole pool, and workers outlive a killed parent. |
| Results passed to the relay, the pool and the market | Not built. Each would need a second, asynchronous path, and a lost result a third. |
| **Processes that only fill a cache** | The node holds a message back until its signatures are cached, and then runs the unchanged code, which checks whatever is missing. |

So no result depends on the workers. The market gets one pure function, `BlockInput.check_signatures`, which the validator backs with the
cache and the pool. During active rounds, the workers check the standing bids, except those of round 1, which another full round nearly always
replaces. My first rule did that only during closing. In its test it never applied, because one block began closing and published.

Two designs of the queue were wrong before they ran:

- Holding a batch for its readings alone would let a relay add 255 bids with false MACs, whose signatures would then be checked on the loop
  and outside its throttle. The job therefore has every entry that fails its MAC, and the MACs of a mixed batch are computed twice.
- In one FIFO queue, ten relays that spend their bursts together would delay every honest batch by 2 s. Senders take turns instead.

`python -m benchmarks.large_validator`, at 40,000 sites, in ms. It is one run on a busy 32-vCPU AMD EPYC machine.

| Workers | A minute's readings | Longest stall | Published bids, none checked ahead | Longest stall |
| --- | --- | --- | --- | --- |
| None | 4,047 | 4,047 | 4,030 | 4,030 |
| 1 | 4,303 | 149 | 3,241 | 5 |
| 3 | 2,132 | 137 | 1,485 | 7 |

The stall of 140 ms is the parsing of all 157 batches, which the benchmark delivers at once. Three workers at 100 us could take 1,330 ms for the
readings; they idle while the loop delivers a job's batches, since a queue has one job at a time.

## Execution

It runs on a thread, because a process would need a copy of the state. That buys responsiveness, and no throughput while the execution
holds the GIL. Five runs of a full round at 40,000 sites, while the loop checked 20 signatures every 30 ms:

| | Execution, s | The slowest 20 checks, ms |
| --- | --- | --- |
| Inline | 0.62 to 1.20 | The whole execution |
| A thread, Python's switch interval of 5 ms | 0.59 to 1.21 | 58 to 99 |
| A thread, 0.2 ms | 0.53 to 0.95 | 8 to 13 |

Fetched blocks are still executed on the loop, with the pool for their signatures. Catch-up judges a peer by the height that its response has
brought, and a validator that is catching up has no vote to lose.

## When workers lose

Below 2,000 sites all jobs run inline, and no thread or process starts. At 400 sites a sync on a thread added 1 to 2 ms to each vote
(`round-latency.md`). The threshold itself is an estimate, and was not measured on separate machines.

f210131 used workers in every larger district. I had expected them to cost about 5% where no core is idle. With 31 validators and 4,000 sites on one otherwise idle
32-vCPU machine, at 04d9c4b and alternating, they cost a quarter in the two quiet repeats. The figures are the mean round of three solves, whose schedules were not checked.

| `python -m benchmarks.resolve --sites 4000 --solves 2 --seed 21` | ms per round | CPU of the whole run, s |
| --- | --- | --- |
| Inline | 352 / 285 / 281 | 1,375 / 1,118 / 1,185 |
| Four workers each | 352 / 342 / 351 | 1,499 / 1,479 / 1,410 |

A validator therefore divides the machine's cores among the validators whose cards name its host, and has one worker fewer than its share.

## Sessions

At 40,000 sites a validator has 1,300 relay sessions and 13,000 standby sessions. Three things grew with all of them:

- Each block visited every session. They are now indexed by rank, by site and by awaited receipt.
- Each subscription and each own read scanned all site cards for the key. That is quadratic, and no profile at 400 sites showed it.
- Authenticated connections had no common limit. With too few file descriptors the store failed, and the validator stopped.

What breaks next: a standby connection still costs 46 kB and a handshake on the loop, so about 650 MB in all and tens of seconds after a restart.
