# Runs of 40,000 sites

## Method
`python -m benchmarks.resolve --sites 40000 --no-check` on 31 virtual machines with 4 vCPUs for the validators, 24 with 8 for the sites (192 processes),
and one for the launcher, which also signs all meters' readings. Traffic passes through tunnels that use those vCPUs. Each row is one run, and no schedule
was compared with an optimum. Times between blocks are from the headers of one validator's ledger, and shares from sampling that validator.

## The first three runs
| Run | Change | Cold solve | Re-solves |
| --- | --- | --- | --- |
| 1 (23f116d, seed 401) | Active sets, workers and wide powers, as they were built on one machine | Timed out after 14 rounds, and again after 11 | None |
| 2 (seed 401) | Fewer keepalive probes, no separately mapped arrays, a longer cold timeout | Published: 34 rounds, 65 s | The first roll timed out after 11 rounds |
| 3 (seed 402) | A narrower window for readings in a solve; overdue rounds stay active | Published: 35 rounds, 67 s | All six published: 68, 47, 29, 41, 19 and 41 s, in 12 to 24 rounds |

Each run changed several things at once, so their own gains are not known. The targets are a median of 7 s and a p99 of 15 s. The first roll missed the
promised 60 s too: it published before its deadline in block time, and its rows took the rest.

## What broke
- **Keepalive probes.** A site probed each of its 11 connections every second. An idle validator received 44,000 packets a second, and its tunnel and kernel took
  most of a core. Connections were reset, and a fifth of the event loop's time went to new handshakes. The interval now grows with the district.
- **Page faults.** An array of the exchange has 61 MB, above the largest threshold that glibc accepts for separate mappings, so every temporary was mapped and
  faulted in anew. A round's execution took about 1.3 s there, against 0.5 s extrapolated from 8,000 sites. The heap now keeps them.
- **A cold solve that times out stays cold**, so the district never started. Nobody waits for a first schedule in 60 s, so its timeout grows with the district.
- **Past the closing deadline every round was full**, which is slowest exactly when time is short.
- **Readings rode in the rounds.** After a boundary each block carried 10,000 of them, and a round took 4 to 7 s. A reading costs about four times a bid.
- **File descriptors.** With 4 validators on one machine, the sites' connections used up the limit of 20,000, and the validators ended on their next read of the log.
  Client connections are now capped below the limit.

## Where the time went in run 3
| Part of a re-solve | Measured | The model before it was built |
| --- | --- | --- |
| Round 1, which is full | 5 to 9 s | 0.64 s |
| The block after it, which selects the active set | 4 to 5 s | |
| An active round of 5,000 to 6,500 bids | 0.7 to 1.3 s | About 0.1 s |
| ... when sites that missed round 1 double the set | 1.8 to 2.4 s | |

- A re-solve that follows another at once starts while the last one's rows and late bids are still in flight: its first block had 48,000 to 68,000 entries, of which
  9,000 to 20,000 were rejected. Sites that miss that round all join the active set.
- The event loop still does the TLS, parsing, MACs and log of every bid, and shares the interpreter lock with the execution thread. A validator used 1 to 1.5 of its 4 cores.
- A validator's peak memory was 4.0 GB, which is the whole budget.

## Run 4: kernels and entry tables
386f087, seed 403, with 20 site machines, and one validator beside the launcher. `kernels.md` and `entry-tables.md` have each change's own gain. Two validators logged every block.

| Solves | Seconds | Rounds |
| --- | --- | --- |
| Cold | 36 | 33 |
| The first roll, and the second | 19.7 and 7.8 | 24 and 13 |
| Seven drift solves | 6.7 to 13.0, median 9.3 | 12 to 19 |
| Two with ten validators in mixed modes from round 3 | 18.3 and 19.2 | 17 and 13 |

| Block | Wall time, s | The event loop's CPU time, s |
| --- | --- | --- |
| A full round | 1.2 to 1.5 | 0.7 to 1.0 |
| The active round after it, which checked 20,000 standing bids | 0.75 to 1.0 | 0.4 to 0.55 |
| Any other active round, of 5,000 to 7,000 bids | 0.31 to 0.5 | 0.16 to 0.35 |
| The one that publishes | 0.8 to 1.0 | 0.4 |

None of these showed on one machine:

- **Busy validators were taken for down.** Their standbys then relayed too, so a full round had 2,500 to 8,000 duplicate bids.
- **Each duplicate was listed in the header**, which grew to 51 kB, and went to every asked site.
- **Closing took 13 to 16 of a drift solve's 17 to 19 rounds.**
- **A market's due time was computed in every step**, over all meters: 14% of the event loop's time.
- **One lost keepalive probe reset a connection**, and the new handshakes took 8%.
- **A returning validator collapsed under its 14,000 clients' handshakes.** One had 5,000 connections a minute after it voted again, and another let a reader's
  handshakes time out for 60 s. So the launcher could not compare that replica, and the run ended with an error.
- **Resent readings fed on themselves.** After a solve of 20 s the meters' receipts were overdue, and blocks of duplicates followed for 50 s. The launcher signs
  no new readings while old ones are unsaved, so one load step of two minutes got no solve. A real meter does not wait.

A run with 10 validators, to save machines, was useless: each had 16,000 connections and 4,000 sites, and the cold solve took 110 s.

## Run 5: twenty healthy re-solves, and ten with faults
0cc8f47, on the same kinds of machines, with `--seed 404 --season summer --solves 30 --healthy-solves 20 --every-solve --faults mix --check-every 10 --steps-per-interval 3`. It has the fixes for run 4's list, and an active set of 1,400 sites instead of 5,000 (`probes-and-closing.md`).

| Solves | Seconds | Rounds |
| --- | --- | --- |
| Cold | 40 | 42 |
| The first roll | **27.8** | 33 |
| The next 19, two of them rolls | 4.2 to 6.9, median 5.1 | 9 to 12 |
| Ten with ten validators in mixed modes from round 3, one of them wiped each time | 7.5 to 21.1, median 14.4 | 9 or 10 |
| Eight more, while those validators were returning | 4.8 to 12.5 | 9 or 10 |

The median meets its 7 s, and the first roll misses the 15 s. It follows the first readings, with every site's forecast error and the first margins, and has the most rounds at every size.
Why it needs three times the rounds of a later roll was not traced.

No site was held or lacked its row. The wiped validators voted again after 26 to 108 s. Two healthy schedules were checked against the dual bound, and were within 0.011%. The check of a faulty one was
stopped before it ended; in run 4 a healthy and a faulty one were within 0.021%.

**The run ended with an error.** 22 replicas were identical at 154 heights. The nine others had been wiped or rolled back, and still lacked some of the first 320 blocks: a backfill
pauses while a segment is sealed, which took longer than the 60 s that the comparison waits for a block. One was seen sealing. So their history was not seen complete.

## From 12 to 40,000 sites
091ae86 with 31 validators on one idle 32-vCPU machine, one run each, with `--season autumn --steps-per-interval 3` and seeds 601 to 607. The last row is run 5. CPU time includes the start and the readings.

| Sites | Cold, s | Re-solves | Median / slowest, s | Rounds, median / most | A validator's CPU time per round, ms | Its peak, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 1.4 | 9 | 0.44 / 3.28 | 17 / 127 | 21 | 116 |
| 100 | 1.0 | 9 | 0.18 / 0.55 | 5 / 16 | 43 | 125 |
| 400 | 1.3 | 24 | 0.29 / 1.68 | 7 / 42 | 52 | 152 |
| 400, flat | 1.4 | 24 | 0.35 / 1.51 | 8 / 37 | 52 | 152 |
| 1,000 | 2.4 | 9 | 0.38 / 1.18 | 7 / 17 | 90 | 192 |
| 4,000 | 6.5 | 9 | 0.76 / 3.16 | 8 / 23 | 249 | 418 |
| 4,000, flat | 7.1 | 9 | 0.84 / 2.25 | 6 / 17 | 268 | 400 |
| 40,000 | 40 | 20 | 5.1 / 27.8 | 9 / 33 | | 3,589 |

Of the one-machine runs, 34 schedules were checked, one of each at 4,000 sites, and all were within 0.008%.
The tail is now the number of rounds, not their latency. At 12 sites 0.1.0 took a median of 3 rounds (`scaling.md`, another district), so the more accurate rules may have cost small districts much.

## The members' tools at 40,000 sites
`python -m benchmarks.commands`, once each, on an 8-vCPU machine. The live figures are from run 5, while validators were failing, and the others from run 4's ledger of 698 blocks and 3 GB.

| Tool | Seconds | Where they go |
| --- | --- | --- |
| A restart | 19.6 | 4.9 for the log, and 13 for the snapshot and the 47 blocks after it |
| From a crash, a rollback and a wipe until it votes | 36, 41 and 49 | The snapshot has 124 MB. History is then fetched at 28 MB/s. |
| `audit`, of 25 minutes with 13 solves | 102, or 553 of CPU time | At 8,000 sites, half went to signatures |
| The gateway's start | 7 | |
| Its endpoints | Under 0.02, but 0.6 to 2.2 for the whole schedule or its proof | 55 and 42 MB |
| `account` | 13 | 3 of CPU time |
| `read prices` | 19, with 1.2 GB | It read every row. It now reads the summary, which was not timed again. |
| `read schedule` | 28 | 3.8 million rows of CSV |
| `genesis show` | 16 | The cards' signatures |
| `statement`, of the first two intervals | **59**, and 35 through the gateway | A first bill needs a read of every block since the genesis, 489 reads in all. |

A sealed block now proves one leaf 14 times faster (`storage.md`), but these blocks were still in the log, which is read whole. I also meant to skip the signature checks in a replay of
finalized blocks. They were a tenth of a restart at 8,000 sites, so I did not.

## What breaks next
- **Memory.** Validators peaked at up to 3.6 GB, of 4 GB.
- **The event loop.** It is busy for 0.8 s of a full round's 1.3 s, with TLS, batches and sends.
- **Connections.** A validator holds 14,000, and a restarted one needs three minutes to get them all back.
- **Statements.** A site's day costs a validator some seconds, so 40,000 monthly statements would not fit. Agents could keep the proofs that they receive.
- **The launcher** signs every meter's readings on one thread, so a simulated minute takes about 10 s.

## 400 sites against 0.1.0
The winter reference district with 31 validators, 13 rolls after a cold solve, on an otherwise idle 32-vCPU AMD EPYC machine; 8a07f2c and 3dd5cdc alternated.

| Seconds | 8a07f2c | 3dd5cdc |
| --- | --- | --- |
| Median re-solve | 0.57 / 0.52 / 0.52 | 0.42 / 0.42 / 0.37 |
| Slowest re-solve | 0.89 / 0.71 / 0.69 | 0.55 / 0.60 / 0.65 |
| 200 forced rounds | 11.8 / 11.0 / 10.3 | 12.4 / 12.6 / 12.1 |

Active sets gain a quarter, not the half that was the aim. A full round became 13% slower: executing it takes 14 instead of 10 ms under load, mostly for the two passes of the
accuracy measure, which is what ended the false failures.

After the kernels, 8a07f2c and b3e43a7 alternated on another such machine, whose host was busy at first: its vCPUs waited 1,067 s in the first run and 17 s in the last. The command was
`benchmarks.resolve --solves 16 --seed 8107 --season spring`, and every schedule was within 0.014%.

| Seconds | 8a07f2c | b3e43a7 |
| --- | --- | --- |
| Median re-solve | 1.13 / 0.61 / 0.42 | 0.55 / 0.40 / 0.33 |
| Slowest drift solve | 1.68 / 0.88 / 0.70 | 0.64 / 0.48 / 0.41 |
| Slowest roll | 2.11 / 1.16 / 0.74 | 1.65 / 1.00 / 0.91 |
| Most rounds | 8 / 9 / 9 | 20 / 16 / 17 |
| 200 forced rounds | 21.4 / 13.8 / 14.0 | 17.4 / 13.0 / 11.7 |

The falling load favours the second of each pair, and the ranges of the medians overlap. Only the slowest drift solve is clearly faster. The slowest solve of all is no faster, since a roll
now takes twice the rounds.
