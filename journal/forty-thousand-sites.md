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
60 s of the brief too: it published before its deadline in block time, and its rows took the rest.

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

## 400 sites against 0.1.0
The winter reference district with 31 validators, 13 rolls after a cold solve, on an otherwise idle 32-vCPU AMD EPYC machine; 8a07f2c and 3dd5cdc alternated.

| Seconds | 8a07f2c | 3dd5cdc |
| --- | --- | --- |
| Median re-solve | 0.57 / 0.52 / 0.52 | 0.42 / 0.42 / 0.37 |
| Slowest re-solve | 0.89 / 0.71 / 0.69 | 0.55 / 0.60 / 0.65 |
| 200 forced rounds | 11.8 / 11.0 / 10.3 | 12.4 / 12.6 / 12.1 |

Active sets gain a quarter, not the half that was the aim. A full round became 13% slower: executing it takes 14 instead of 10 ms under load, mostly for the two passes of the
accuracy measure, which is what ended the false failures.
