# Where a re-solve's time goes

## Questions for separate machines

On one machine, 31 validators and 400 sites share 32 cores, so waiting for a core hides waiting for each other.

1. With a machine for each validator, is a round of 400 sites bound by computing, by its slowest machine, or by waiting? The same at a round trip of 20 ms and 20 Mbit/s.
2. What breaks first at 40,000 sites under the rules of version 4, which have never run at that size? One machine has neither the memory nor the descriptors for it.

## Method

`benchmarks.timeline` ([its columns](../benchmarks/README.md#where-the-time-goes)) around `benchmarks.resolve` with 31 validators, at e095761e. Each table is one run, without the cold solve. The trace costs a validator about 200 readings of a clock in a round; a run without it was not compared.

| Run | Machines, all virtual AMD EPYC | Options |
| --- | --- | --- |
| One machine | 32 idle cores. libsodium took 98 us a signature there, and a sync 5.5 ms. | `--solves 20 --seed 44`; `--sites 4000 --solves 6 --seed 45` |
| LAN | 4 cores for each validator, and four machines of 8 for the sites. The round trip is 2 ms, through tunnels that use those cores. A signature took 43 to 77 us, and a sync 0.9 to 8.4 ms. | `--solves 20 --seed 44` |
| WAN | The same, with a round trip of 20 ms and 20 Mbit/s for each validator | The same |
| City | The LAN, with 16 machines for the sites | `--sites 40000 --solves 4 --seed 46` |

Five schedules of each run of 400 sites passed the central check, and one of 4,000. **No schedule of the city was checked**: my sampling wrote none. Its 31 replicas were identical at the four heights that were compared.

The tables count the receipt of most batches under "proposal received and executed", [by a fault of the trace](round-execution.md#wrong-guesses).

## Time against the limit

The limit of a round counts only what no design that keeps the promises can avoid, along the critical path:

- Each validator spends 20 us on each bid: 13.5 for its signature in eight lanes, 2.5 for handling and 4 for execution. Its 300 frames cost 3 ms. That is 11 ms at 400 sites. With libsodium at 60 us it is 30 ms.
- A site spends 0.2 ms on its local step and signature.
- Five message delays and one sync of 1 ms are in sequence. A validator sends 64 kB at 400 sites.

On one machine all CPU time is divided by 32 cores. In the city, a validator's is divided by 4, and the sites' by 128; a round had 9,290 bids in the mean. At 4,000 sites I counted 30% of the sites a round, an estimate.
The limit of a re-solve is that of a round times the measured rounds, since no lower bound on the rounds is known.

| Run | Round, mean ms | Its limit | Factor | Rounds, median / most | Re-solve, median / slowest, s | Its limit, s |
| --- | --- | --- | --- | --- | --- | --- |
| 400 sites, one machine | 114 | 13 | 9 | 10 / 24 | 1.04 / 4.01 | 0.13 / 0.31 |
| 400, LAN | 90 | 17 | 5 | 11 / 29 | 1.16 / 2.86 | 0.19 / 0.49 |
| 400, WAN | 183 | 82 | 2.2 | 12 / 26 | 2.38 / 5.35 | 0.98 / 2.1 |
| 4,000, one machine | 282 | 34 | 8 | 23 / 33 | 6.67 / 9.58 | 0.78 / 1.1 |
| 40,000, city | 1,037 | 67 | 15 | 32 / 34 | 37.2 / 39.9 | 2.1 / 2.3 |

With 20 re-solves or fewer, the slowest stands for the slowest 1%. Each table's last line has that of the rounds.

## By phase

### 400 sites, one machine

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 2.7 | 14.7 | 32.0 |  |  |  |  |  |  | validator-0 in 7% |
| Sites: first request received | 3.2 | 8.8 | 14.3 |  |  |  |  |  |  | sites-16 in 7% |
| Sites: last bid sent | 29.3 | 44.1 | 50.2 | 8.3 | 0.8 | 0.1 | 0.0 | 10.0 | 6.3 | waiting +9.8, no core +7.7; sites-19 in 6% |
| Validator: its sites' bids relayed | 33.6 | 51.1 | 66.8 | 15.5 | 1.1 | 1.6 | 0.0 | 7.4 | 3.1 | began late +20.3, computing +7.0; validator-27 in 6% |
| Validator: all bids received | 40.2 | 59.6 | 76.8 | 5.5 | 0.2 | 0.0 | 0.0 | 0.3 | 0.5 | began late +23.0, computing +9.0; validator-19 in 6% |
| Validator: proposal received and executed | 100.5 | 113.3 | 130.4 | 52.1 | 0.9 | 0.1 | 0.0 | 1.4 | 4.5 | began late +23.0, no core +7.6; validator-0 in 8% |
| Validator: vote synced and sent | 107.3 | 118.4 | 132.5 | 2.3 | 0.1 | 4.1 | 0.0 | 0.3 | 0.0 | began late +28.1, no core +0.6; validator-0 in 6% |
| Validator: next round opened | 116.2 | 128.3 | 145.4 | 6.0 | 0.9 | 0.2 | 0.0 | 0.6 | 2.3 | began late +23.2, computing +3.7; validator-0 in 7% |
| Sites: rows held, from the solve's last block | 18.5 | 23.8 | 27.4 |  |  |  |  |  |  | sites-26 in 15% |

219 rounds: mean 114 ms, p50 110, p99 230. A validator's event loop uses 86 ms of CPU time a round (84 to 89).

### 400 sites, LAN

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 1.6 | 18.9 | 211.6 |  |  |  |  |  |  | validator-14 in 46% |
| Sites: first request received | 3.0 | 6.1 | 10.0 |  |  |  |  |  |  | sites-9 in 10% |
| Sites: last bid sent | 19.8 | 33.3 | 39.4 | 6.8 | 0.5 | 0.0 | 0.0 | 0.6 | 8.5 | waiting +15.0, computing +2.0; sites-25 in 13% |
| Validator: its sites' bids relayed | 19.3 | 41.6 | 216.7 | 13.3 | 1.0 | 0.4 | 0.0 | 0.6 | 1.8 | began late +206.0, own threads +0.0; validator-14 in 46% |
| Validator: all bids received | 26.2 | 57.2 | 223.4 | 5.5 | 0.2 | 0.0 | 0.0 | 0.1 | 1.3 | began late +191.2, computing +2.2; validator-14 in 45% |
| Validator: proposal received and executed | 79.6 | 96.5 | 280.3 | 40.9 | 0.9 | 0.0 | 0.0 | 0.7 | 9.0 | began late +190.4, waiting +7.9; validator-5 in 44% |
| Validator: vote synced and sent | 82.9 | 98.2 | 280.4 | 2.4 | 0.0 | 0.4 | 0.0 | 0.1 | 0.0 | began late +200.0, own threads +0.0; validator-5 in 45% |
| Validator: next round opened | 91.6 | 108.8 | 309.8 | 5.8 | 0.7 | 0.1 | 0.0 | 0.3 | 3.3 | began late +196.8, computing +14.7; validator-14 in 45% |
| Sites: rows held, from the solve's last block | 14.2 | 19.6 | 23.4 |  |  |  |  |  |  | sites-9 in 20% |

271 rounds: mean 90 ms, p50 89, p99 139. A validator's event loop uses 71 ms of CPU time a round (65 to 80).

### 400 sites, WAN

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 2.3 | 6.1 | 48.5 |  |  |  |  |  |  | validator-14 in 34% |
| Sites: first request received | 15.3 | 18.3 | 22.4 |  |  |  |  |  |  | sites-13 in 42% |
| Sites: last bid sent | 33.4 | 52.7 | 59.6 | 7.0 | 0.5 | 0.1 | 0.0 | 0.5 | 11.9 | waiting +19.9, computing +1.6; sites-26 in 21% |
| Validator: its sites' bids relayed | 41.6 | 49.2 | 104.4 | 13.3 | 1.0 | 0.4 | 0.0 | 0.6 | 23.4 | began late +42.7, computing +12.5; validator-14 in 34% |
| Validator: all bids received | 60.8 | 69.7 | 122.8 | 9.0 | 0.2 | 0.0 | 0.0 | 0.2 | 9.1 | began late +54.0, waiting +4.3; validator-14 in 33% |
| Validator: proposal received and executed | 162.5 | 170.5 | 211.5 | 48.6 | 1.0 | 0.0 | 0.0 | 0.8 | 48.9 | began late +41.1, computing +7.8; validator-14 in 25% |
| Validator: vote synced and sent | 165.2 | 174.2 | 215.9 | 2.1 | 0.0 | 0.5 | 0.0 | 0.0 | 0.0 | began late +49.9, disk +1.7; validator-14 in 28% |
| Validator: next round opened | 185.0 | 188.8 | 231.0 | 7.9 | 0.8 | 0.1 | 0.0 | 0.3 | 11.7 | began late +48.5, no core +0.6; validator-14 in 35% |
| Sites: rows held, from the solve's last block | 46.9 | 66.3 | 71.5 |  |  |  |  |  |  | sites-26 in 20% |

271 rounds: mean 183 ms, p50 175, p99 325. A validator's event loop uses 86 ms of CPU time a round (72 to 99).

### 4,000 sites, one machine

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 3.0 | 20.7 | 42.5 |  |  |  |  |  |  | validator-19 in 6% |
| Sites: first request received | 8.3 | 19.0 | 28.0 |  |  |  |  |  |  | sites-16 in 10% |
| Sites: last bid sent | 71.8 | 98.6 | 109.0 | 23.3 | 2.8 | 0.1 | 0.0 | 24.0 | 9.5 | no core +24.4, waiting +9.9; sites-16 in 7% |
| Validator: its sites' bids relayed | 47.1 | 85.7 | 122.1 | 19.4 | 2.6 | 2.3 | 0.0 | 14.9 | 3.5 | computing +29.3, began late +26.9; validator-12 in 6% |
| Validator: all bids received | 70.0 | 108.8 | 141.0 | 17.3 | 0.3 | 0.0 | 0.0 | 3.8 | 0.6 | began late +54.0, computing +12.4; validator-12 in 6% |
| Validator: proposal received and executed | 262.9 | 283.0 | 300.6 | 161.5 | 1.8 | 0.2 | 0.0 | 11.1 | 10.3 | began late +21.6, no core +12.3; validator-0 in 7% |
| Validator: vote synced and sent | 270.6 | 288.5 | 304.4 | 3.6 | 0.3 | 2.3 | 0.0 | 0.5 | 0.1 | began late +36.1, no core +1.8; validator-19 in 7% |
| Validator: next round opened | 284.9 | 302.8 | 324.5 | 9.5 | 1.1 | 0.4 | 0.0 | 1.1 | 7.2 | began late +34.5, computing +4.7; validator-0 in 5% |
| Sites: rows held, from the solve's last block | 85.6 | 93.5 | 97.4 |  |  |  |  |  |  | sites-2 in 29% |

152 rounds: mean 282 ms, p50 133, p99 918. A validator's event loop uses 221 ms of CPU time a round (219 to 224).

### 40,000 sites, city

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 6.4 | 365.7 | 3622.3 |  |  |  |  |  |  | validator-5 in 40% |
| Sites: first request received | 7.3 | 15.5 | 45.4 |  |  |  |  |  |  | sites-102 in 9% |
| Sites: last bid sent | 435.8 | 620.4 | 838.3 | 65.5 | 7.3 | 0.1 | 0.0 | 11.7 | 346.7 | waiting +341.3, computing +39.6; sites-102 in 5% |
| Validator: its sites' bids relayed | 113.4 | 530.2 | 3964.4 | 78.7 | 13.6 | 0.6 | 3.8 | 5.5 | 1.2 | began late +3477.6, computing +293.4; validator-5 in 36% |
| Validator: all bids received | 227.9 | 616.3 | 3998.8 | 53.8 | 5.0 | 0.0 | 45.1 | 5.5 | 2.8 | began late +3761.0, disk +0.0; validator-5 in 39% |
| Validator: proposal received and executed | 932.2 | 1343.3 | 4341.7 | 252.8 | 17.4 | 0.0 | 351.9 | 27.8 | 41.4 | began late +3633.5, no core +31.5; validator-5 in 38% |
| Validator: vote synced and sent | 957.6 | 1343.3 | 4341.7 | 18.1 | 0.3 | 0.3 | 0.0 | 0.3 | 0.1 | began late +3385.1, own threads -0.0; validator-5 in 38% |
| Validator: next round opened | 1045.5 | 1404.0 | 4721.4 | 40.0 | 2.2 | 0.2 | 1.0 | 0.8 | 61.9 | began late +3334.2, computing +257.4; validator-5 in 40% |
| Sites: rows held, from the solve's last block | 716.1 | 980.7 | 1885.6 |  |  |  |  |  |  | sites-105 in 25% |

114 rounds: mean 1037 ms, p50 592, p99 3805. A validator's event loop uses 487 ms of CPU time a round (417 to 618).

## What the tables say

**The machines are busy, so each needs less to do.** A validator's event loop is busy for 86 of 114 ms on one machine, and for 71 of 90 on the LAN. Sending takes 3 ms of that, and it is idle on the disk for 1 to 6.
Over half of the CPU time falls between the last bid and the executed proposal, in which nothing else can proceed. The 14 to 16 ms before its own batch are the previous block's finalization and the requests, and they delay the sites: a site host waits as long for its last request as it computes.

**Only the WAN mostly waits**, for 93 of 183 ms. Of those, 49 are for the proposal, where one message delay is 10. A validator sent 222 kB a round, with the traffic between solves.

**The tail is long, but the round does not wait for it.** On one machine the last validator differs in every round, and has waited for a core. On the LAN and in the city it is one of two or three machines, which begin each round
two or three rounds late. They were those with the slowest syncs in the test before the run (4 to 8 ms), but in a round they spent only 1 to 5 ms on the disk. In the city the last one computed 27% longer than the median, and never waited.
So they are slower machines that keep catching up, while a quorum goes on. They cost the others the slack for ten faults.

**The number of rounds is the largest loss at scale.** Release 0.2.0 took a median of 8 rounds at 4,000 sites and 9 at 40,000, with other seeds ([forty-thousand-sites.md](forty-thousand-sites.md)); the certificate takes 23 and 32.
In the city every fourth round is full, and takes 2.4 to 3.9 s; the others take 0.2 to 1.7. **Both the roll and the drift solve ran out of search time, and were provisional.** A certified plan followed after 49 and 75 s.
A load step took 47 s to reach a schedule, so a few faults would break the promised 60 s. The cold solve took 60 s, the start 219 s, and a validator peaked at 4.4 GB.

## Wrong guesses

- I expected the slowest relay to set the pace on the LAN, as in [separate-machines.md](separate-machines.md). Half of the validators have all bids after 26 ms of 90.
- I took the slow syncs of the last machines for the cause of their lag. The disk's share of their rounds is too small for that.

## What to do, in order

1. Fewer rounds, and above all fewer full ones, at 4,000 sites and more.
2. The work between the last bid and the vote: signatures in eight lanes, then execution.
3. Requests before the previous block's remaining work, and cheaper batches and frames.
4. On the WAN, the wait for the proposal, and the bytes.

## After eight lanes and an active set in every round

The runs on one machine were repeated at f593a3af, on another such machine, with the extra `simd`. [simd-signatures.md](simd-signatures.md) and [active-set-per-round.md](active-set-per-round.md) have each change's own gain. The limits are as above, and the same numbers of schedules passed the check.

| Run | Round, mean ms | Factor above its limit | Rounds, median / most | Re-solve, median / slowest, s |
| --- | --- | --- | --- | --- |
| 400 sites | 69 | 5 or more, since an active round's limit is lower | 10 / 31 | 0.60 / 2.59 |
| 4,000 sites | 193 | 6 | 7 / 49 | 1.42 / 8.25 |

### 400 sites

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 2.4 | 9.2 | 18.3 |  |  |  |  |  |  | validator-0 in 6% |
| Sites: first request received | 3.3 | 7.8 | 14.6 |  |  |  |  |  |  | sites-16 in 9% |
| Sites: last bid sent | 13.0 | 22.9 | 28.8 | 3.8 | 0.4 | 0.2 | 0.0 | 2.5 | 2.4 | waiting +8.0, no core +3.9; sites-1 in 7% |
| Validator: its sites' bids relayed | 20.6 | 32.4 | 39.4 | 7.2 | 0.9 | 2.7 | 0.0 | 3.1 | 3.1 | began late +8.4, computing +5.3; validator-0 in 10% |
| Validator: all bids received | 24.5 | 36.1 | 45.2 | 2.6 | 0.2 | 0.0 | 0.0 | 0.2 | 0.8 | began late +14.6, waiting +2.6; validator-0 in 8% |
| Validator: proposal received and executed | 58.7 | 65.8 | 72.8 | 23.6 | 1.0 | 0.2 | 0.0 | 0.9 | 7.6 | began late +6.0, waiting +4.0; validator-0 in 8% |
| Validator: vote synced and sent | 63.9 | 71.2 | 78.7 | 1.6 | 0.0 | 3.0 | 0.0 | 0.2 | 0.1 | began late +11.0, no core +1.8; validator-15 in 6% |
| Validator: next round opened | 71.1 | 77.9 | 87.2 | 4.0 | 1.0 | 0.3 | 0.0 | 0.2 | 2.0 | began late +12.7, computing +1.6; validator-0 in 6% |
| Sites: rows held, from the solve's last block | 23.5 | 32.7 | 35.6 |  |  |  |  |  |  | sites-26 in 10% |

218 rounds: mean 69 ms, p50 62, p99 136. A validator's event loop uses 43 ms of CPU time a round (42 to 47).

### 4,000 sites

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 4.0 | 18.2 | 36.0 |  |  |  |  |  |  | validator-11 in 7% |
| Sites: first request received | 8.5 | 21.6 | 31.6 |  |  |  |  |  |  | sites-16 in 8% |
| Sites: last bid sent | 63.0 | 83.2 | 93.4 | 18.4 | 2.1 | 0.6 | 0.0 | 22.4 | 7.1 | no core +20.7, began late +5.0; sites-16 in 10% |
| Validator: its sites' bids relayed | 50.8 | 74.6 | 93.9 | 17.3 | 2.2 | 2.8 | 0.0 | 14.7 | 7.2 | began late +16.5, no core +13.1; validator-2 in 8% |
| Validator: all bids received | 69.4 | 94.6 | 117.1 | 10.8 | 0.4 | 0.0 | 0.0 | 4.4 | 2.2 | began late +25.8, computing +10.3; validator-21 in 7% |
| Validator: proposal received and executed | 176.5 | 193.7 | 208.5 | 76.0 | 1.9 | 0.2 | 0.0 | 7.6 | 16.7 | waiting +10.7, computing +9.0; validator-0 in 9% |
| Validator: vote synced and sent | 182.9 | 199.0 | 212.0 | 2.5 | 0.1 | 2.7 | 0.0 | 0.5 | 0.2 | began late +29.3, no core +2.3; validator-18 in 6% |
| Validator: next round opened | 197.6 | 211.9 | 229.7 | 7.2 | 1.1 | 1.0 | 0.0 | 1.3 | 6.3 | began late +26.5, no core +6.0; validator-29 in 7% |
| Sites: rows held, from the solve's last block | 87.0 | 92.6 | 96.4 |  |  |  |  |  |  | sites-17 in 17% |

112 rounds: mean 193 ms, p50 149, p99 747. A validator's event loop uses 122 ms of CPU time a round (119 to 125).

## Against earlier versions

`python -m benchmarks.resolve --solves 8 --seed SEED` ran 400 sites and 31 validators on an idle 32-core machine, alternating between two commits. Each pair of commits had its own machine. **Neither machine had AVX-512 IFMA, so no run used `simd`.**
Every run exited 0, and every schedule passed the central check. Each cell has seeds 7311, 7312 and 7313, which nothing was tuned to. CPU time is that of the whole command, with its start and its check.

| | 0.3.0 (67cba790) | 0.4.0 (d00406c7) | First working version (b44c3ce) | 0.4.0 (d843dda7) |
| --- | --- | --- | --- | --- |
| Median re-solve, s | 0.66, 0.81, 0.44 | 0.41, 0.71, 0.59 | 2.29, 2.40, 1.86 | 0.42, 0.75, 0.42 |
| Slowest re-solve, s | 2.16, 2.91, 1.68 | 0.94, 1.49, 1.34 | 3.23, 3.38, 3.20 | 0.96, 1.55, 0.94 |
| Cold solve, s | 5.40, 8.59, 4.84 | 2.98, 4.48, 4.44 | 8.46, 8.50, 8.36 | 3.11, 4.24, 3.95 |
| Rounds, median | 8, 15, 8 | 7, 10, 9 | 13, 14, 11 | 6, 12, 7 |
| Rounds, most | 24, 43, 23 | 14, 23, 20 | 17, 20, 19 | 15, 27, 14 |
| Median round, ms | 73, 68, 64 | 62, 62, 67 | 180, 168, 169 | 63, 63, 63 |
| CPU time, s | 749, 871, 626 | 656, 800, 739 | 1,102, 1,129, 1,021 | 687, 805, 678 |
| 200 forced rounds, s | 21.6, 21.2, 21.9 | 20.6, 20.4, 20.4 | | |
| Their CPU time, s | 741, 730, 752 | 746, 734, 746 | | |

- **Against 0.3.0**, the slowest re-solve is 1.3 to 2.3 times as fast, mostly by fewer rounds, and the forced rounds take 4 to 7% less time. The median and the CPU time show no gain: both are worse with seed 7313, and their medians lie within 0.3.0's range.
- **Against the first working version**, the median is 3.2 to 5.5 times as fast, the slowest 2.2 to 3.4 times and the cold solve 2.0 to 2.7 times, with about a third less CPU time.
- **Runs of one seed vary.** The two columns of 0.4.0 differ by about 40% with seed 7313, in which they took different rounds.
- **4,000 sites show no gain without `simd`.** One run at d00406c7 without `simd` took 4.1 s in the median and 13.5 s at most. Release 0.3.0 did not run beside it, but its recorded 1.9 and 7.7 s, with another seed, are shorter.
- **With ten validators paused**, one re-solve took 5.7 s, against at most 1.25 s in [an earlier release](earlier-figures.md#with-faulty-validators). It was not traced.

The final code ran with `simd` on a third idle machine, alternating with 0.3.0. Every schedule passed the check. The runs of 4,000 sites used `--solves 5 --steps-per-interval 2 --seed 7321`, and **are one pair only**.

| | 0.3.0, 400 sites | 0.4.0 | 0.3.0, 4,000 sites | 0.4.0 |
| --- | --- | --- | --- | --- |
| Median re-solve, s | 0.65, 0.51, 0.63 | 0.32, 0.45, 0.35 | 6.58 | 1.90 |
| Slowest re-solve, s | 1.79, 2.17, 1.46 | 0.88, 0.84, 0.69 | 9.35 | 2.76 |
| Cold solve, s | 4.25, 5.48, 5.27 | 2.20, 2.98, 2.56 | 15.5, in 46 rounds | 16.1, in 104 |
| Rounds, most | 25, 36, 22 | 16, 20, 15 | 37 | 24 |
| Median round, ms | 68, 60, 59 | 43, 44, 46 | 222 | 129 |
| 200 forced rounds, s | | 13.4, 12.7, 11.7 | | |

With `simd` the slowest re-solve of 400 sites is thus 2.0 to 2.6 times as fast as in 0.3.0, and the median 1.1 to 2.0 times. At 4,000 sites 0.3.0 was far slower with this seed than its recorded figure, so the comparison across seeds above proves no regression. The cold solve's rounds have doubled there.

An earlier comparison, with `simd` and seed 44, preceded the work on rounds, execution and messages. In three runs each, 0.3.0 had medians of 0.28 to 0.90 s and slowest re-solves of 1.9 to 3.0 s, against 0.49 to 0.54 s and 2.1 to 2.3 s.

## What stands in the way

- **A round's fixed costs.** A round of 400 sites takes 62 to 67 ms without `simd`, against a limit of 13 with it. The median of 6 to 12 rounds would need 30 to 60 ms for the target of 0.35 s. On one machine a round is its CPU time, and half of that with `simd` is
  [the interpreter around 210 messages](message-path.md#what-stands-in-the-way), in which no function has over 0.5 ms. Only fewer messages, or a compiled path from the socket to the pool, would change that.
- **Signatures, without `simd`.** A full round takes 102 ms, against the 80 that 200 rounds in 16 s allow. On slow links, signatures and execution end 30 ms after the last batch, since one thread receives and checks.
- **The rounds of the slowest solve**: 14 to 27 at 400 sites, where 1.0 s allows 16. At 4,000 sites they were 58, of about 230 ms each, where 3.5 s allows 15.
- **Execution is not the obstacle at 400 sites.** It is [3 to 4 ms of a round](round-execution.md#what-stands-in-the-way). This file used to name "24 ms of CPU time between the last bid and the executed proposal", and 76 ms at 4,000 sites. **That was a tracing error**: the mark
  "all bids received" fired for the previous round, so those times include the receipt of the batches. The same holds for that row of every table above, and for what was concluded from it. The corrected trace has not run with 31 validators.

[city-run.md](city-run.md) has the later runs of 40,000 sites.
