# 40,000 sites on 31 validators

## Question for separate machines
Does a district of 40,000 sites end a run cleanly: schedules within the dual bound, a roll with ten validators failed, and identical replicas?
How far are its re-solves from the targets of 15 s, and 40 s with ten faulty?

One machine cannot answer that. 31 validators need about 4.4 GB each and 440,000 connections, and their CPU time for one full round alone is over a second on 32 cores.
The smallest cluster is a machine for each validator, with the 8 cores that the target names, and 128 cores for the sites.

## Run 1, at 97699936
To save cores, the validators had 4 each. That was a wrong guess: six of them fell far behind, and their sites' bids came late.
- The first start timed out with idle processors. In the second, which took 164 s, the sites that were not ready lacked the same two standbys, which they redialed only after up to 180 s.
- **The cold solve had not ended after 175 rounds and 266 s**, when I stopped the run. Up to 4,400 bids a round were late, and the imbalance oscillated between 0.1 and 4 MW. From round 89 on, every round was full and took 2 s.
- Each validator wrote 250 MB every three rounds, and 6 GB in all.

The next run asks whether 8 cores, relay processes and the fix of stalled searches (72c46bcc) end that.

## Run 2, at 7a348360
These machines lacked AVX-512, so libsodium checked all signatures. The start took 98 s, only one validator lagged, and an active round took 0.35 s. **The cold solve had not ended after 117 rounds**, when I stopped the run.
- About one relay's share of the bids was late in nearly every round. The collection window follows the time that bids take, but a slower machine falls behind in the block's execution, for which the window had 20 ms at any size. The slack now grows with the district. A site that answers just in time can add that to each round: 0.5 s at 40,000 sites.
- In one process, the cold solve of `4000:winter:47` takes 62 to 64 rounds without late bids, whether or not all are full. With 5% of them a round late it took 63 in one run, and over 130 if only its first round is full, as at 40,000 sites.

The main cause was a false failure of the certificate's test 5, which 94f7254d fixes. The third run asks whether the city now reaches its re-solves and its faults.

## Run 3, at 94f7254d with the longer window
`python -m benchmarks.city --seed 47 --timeout-seconds 1100`, with `simd`, 8 cores for each validator, 16 machines of 8 for the sites, and a round trip of 2 ms. It lacks the second fix of closing (a89c827d). One run; **seven of its ten criteria failed.**

| Solves | Rounds | Seconds | Certified | Target, s |
| --- | --- | --- | --- | --- |
| The cold one | 139 | 155 | 1 of 1 | |
| Eight healthy re-solves | 14 to 40 | 12.9 to 32.3, median 24.8 | 5 of 8 | 15 |
| The roll in which ten validators crash | 16 | 31.9 | 1 of 1 | 40 |
| Four more that were published while those were away | 15 to 47 | 46.7, 82.7, 51.1 and 48.1 | 0 of 4 | 40 |

- The first roll, the first drift solve and the faulty roll cost at most 0.0052% more than the dual bound. The other schedules were not checked.
- The 82.7 s are 23 s of rounds, and the launcher's limit of 60 s on waiting for the rows: not all sites had reported theirs. I did not trace whether the sites or the launcher, whose one core was saturated, were late.
- A load step took a median of 41 s, and once 68 s, to reach a schedule. That breaks the promised 60 s.
- **The ten validators had not voted again three minutes after their restart**, when the run timed out. Their logs had 5 to 6 GB against the others' 8, and solves followed each other without a pause. The cause is untraced. Only the other 21 replicas could be compared, and they were identical at 37 heights.
- After the launcher's timeout the district went on with 21 validators. Of its next four solves, one failed at its deadline of 60 s.
- A validator peaked at 5.4 GB, and stored 8 GB in 20 minutes. Late bids were rare in active rounds, but not in a sequence of full ones.

The 21 validators that never failed, over all solves:

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 11.6 | 76.4 | 298.5 |  |  |  |  |  |  | validator-22 in 21% |
| Validator: its sites' bids relayed | 72.0 | 189.0 | 486.0 | 48.0 | 1.0 | 1.3 | 5.2 | 1.8 | 5.5 | began late +263.8, computing +74.5; validator-22 in 18% |
| Validator: all bids received | 484.9 | 520.9 | 689.1 | 170.0 | 7.3 | 0.0 | 51.8 | 3.5 | 158.5 | began late +233.4, own threads +20.6; validator-22 in 20% |
| Validator: proposal received and executed | 827.8 | 993.0 | 1283.8 | 96.8 | 3.9 | 0.1 | 180.5 | 3.7 | 58.1 | own threads +203.2, began late +164.3; validator-17 in 17% |
| Validator: vote synced and sent | 845.8 | 1010.1 | 1302.7 | 14.7 | 0.1 | 0.7 | 0.1 | 0.1 | 0.3 | began late +449.6, disk +2.1; validator-17 in 16% |
| Validator: next round opened | 1099.0 | 1155.9 | 1373.8 | 62.9 | 2.2 | 0.2 | 1.2 | 0.7 | 175.0 | began late +284.8, computing +32.4; validator-22 in 22% |

566 rounds: mean 1086 ms, p50 813, p99 4935. A validator's event loop uses 419 ms of CPU time a round (368 to 485).

## What stands in the way
- **Rounds.** A warm solve takes about 30 here, against 10 to 15 at 400 sites. The plan must balance within 10 kW at any size, and the imbalance is hundreds of kW for most of a search. At 0.5 s for an active round, 15 s allow about 20.
- **The first round** is full, and with the opening takes 4 to 7 s. The floor of its CPU time is 0.8 s on one core.
- **A round's limit is under 0.1 s** ([where-the-time-goes.md](where-the-time-goes.md)), and the mean is 1.09 s. A validator's event loop computes for 0.42 s of that, and waits 0.24 s for its own threads and 0.40 s for others.
- **A restart** at this size has to be traced first, since the district has no slack for another fault until it ends.

## With rules version 5

### Question for separate machines
Do ten crashed validators of 40,000 sites now vote and serve within 30 s of their restart, while solves go on? Where does a re-solve's time go now, including the delivery of the rows, and how much of it is the launcher's?
On one machine a restart took 9.4 s at 4,000 sites, but the state, the connections and the replay are all ten times as large here. The cluster is that of run 3, for the same reasons. A second run follows the last large change of speed.

### Run 4, at 8659f1c1
`python -m benchmarks.city --seed 4711`, once. These machines were AMD Zen 3 without AVX-512, so libsodium checked all signatures, and at any time about a fifth of them lost 20 to 50% of their CPU time to their hosts. **Seven of ten criteria failed**, and the run ended at its timeout.

| Solves | Rounds | Seconds | Certified |
| --- | --- | --- | --- |
| The cold one | 170 | 272 | No |
| A roll, and a small drift | 16, 10 | 16.9, 7.3 | Both |
| Four load steps of 200 MW | 31 to 37 | 30.9 to 35.8 | 1 of 4 |
| Their repeats, and the cold solve's | 8 to 24 | 11.0 to 28.4 | All 4 |
| The roll in which ten validators crash, and its repeat | 13, 9 | 46.1, 16.3 | The repeat |
| Two load steps with ten down | 31, 35 | 34.2, 32.3 | 1 of 2 |

The healthy re-solves of the first 13 minutes, on all validators:

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 6.3 | 427.3 | 1515.6 |  |  |  |  |  |  | validator-8 in 29% |
| Validator: its sites' bids relayed | 77.9 | 538.5 | 1634.0 | 60.2 | 1.4 | 1.0 | 5.5 | 2.1 | 1.9 | began late +1461.7, own threads +42.8; validator-8 in 29% |
| Validator: all bids received | 503.6 | 849.1 | 1802.7 | 155.1 | 8.0 | 0.0 | 76.5 | 10.7 | 141.7 | began late +1398.3, disk +0.1; validator-8 in 29% |
| Validator: proposal received and executed | 918.8 | 1313.1 | 2418.9 | 112.1 | 5.4 | 0.1 | 206.1 | 6.1 | 87.5 | began late +1226.7, own threads +163.7; validator-8 in 29% |
| Validator: vote synced and sent | 935.3 | 1315.5 | 2421.2 | 12.0 | 0.1 | 0.8 | 0.0 | 0.1 | 0.4 | began late +1485.8, own threads -0.0; validator-8 in 29% |
| Validator: next round opened | 1012.5 | 1441.2 | 2568.4 | 37.3 | 1.4 | 0.5 | 1.1 | 0.4 | 50.9 | began late +1445.2, computing +62.9; validator-8 in 29% |

216 rounds: mean 1004 ms, p50 799, p99 4502. A validator's event loop uses 292 ms of CPU time a round (245 to 397).

- **A run of full rounds feeds itself.** From round 90 of the cold solve every round was full. Eight validators fell behind, their sites' bids came late, and the search did not converge. A laggard's memory reached 9.1 GB, since it kept the state of every block of a page.
- **Serving a laggard slowed the server.** Packing one full round took 0.43 s of its event loop, and unpacking 0.28 s of the laggard's.
- **The ten validators now return**, unlike in run 3, but late. By their traces nine cast their first votes about 55 to 95 s after the restart, and one had not when the run ended. 30 replicas were read, and were identical.
- One restart's first minute: 5.3 s to load its snapshot, 7.1 s to replay 54 blocks, 4.2 s for the MAC keys, and 11 s for a peer's snapshot and the later blocks, of which 3.4 s compressed that snapshot again. It had 10,000 of 14,200 clients after 60 s.
- **The launcher distorted the run.** It blocked for 14 s on each schedule's file, so its meters' receipts timed out, and 65,000 entries were duplicates. It unpacked a block's rejections again for each receipt. It also [skipped time before a step's readings](bugs/bug-skip-passes-step-readings.md), which made one step take 172 s.
- Sites held their rows 0.8 s after a solve's last block, on the two site processes that were sampled. So the 60 s that run 3 waited for rows were probably the launcher's.

| Change after this run | Before | After | Method |
| --- | --- | --- | --- |
| Packing a full round of 40,000 bids with kernels, and unpacking it | 0.43 s, 0.28 s | 0.24 s, 0.13 s | CPU time on one core of a busy machine, with a fifth of the bytes changed |
| 20,000 MAC keys in a kernel | 1.5 to 2.5 s | 0.6 s | Four threads on a busy machine |
| A fetched snapshot is compressed on all cores | 3.4 s | Not timed alone | |
| A laggard frees each state that it has passed | 9.1 GB | Not measured alone | |

A thread pool around PyNaCl's calls gained nothing for the keys (1.4 s on four threads, 2.1 s on eight), since each key takes the GIL three times.

### Run 5, at b464f0c2
`python -m benchmarks.city --seed 5813 --timeout-seconds 1380`, once, on AMD Zen 4 machines with `simd` and a round trip of 3 ms. It has the [secants](secants.md) and the [changes to a round](city-rounds.md). It reached its end, and all 31 replicas were identical, but **six of ten criteria failed**.

| Solves | Rounds | Thousands of bids | Seconds | Certified |
| --- | --- | --- | --- | --- |
| The cold one | 69 | 814 | 87 | Yes |
| A roll, and a small drift | 17, 13 | 129, 74 | 27.6, 13.3 | Both |
| Four load steps | 14 to 24 | 116 to 259 | 17.7 to 36.6 | 3 of 4 |
| One repeat | 13 | 111 | 20.0 | Yes |
| The roll in which ten validators crash | 13 | 116 | 43.0 | No |
| Three drift solves with ten down | 13 to 19 | 110 to 204 | 29.2 to 40.4 | None |
| Four repeats, of which one gave way to drift | 7 to 14 | 61 to 150 | 20.2 to 44.2 | 2 of 3 |
| A load step after their return | 15 | 157 | 19.9 | Yes |

The first five re-solves, on all validators and 16 of the site processes:

| Phase, mean ms | Half | 90% | Last | Computing | Sending | Disk | Own threads | No core | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validator: round opened | 9.0 | 716.7 | 2425.5 |  |  |  |  |  |  | validator-13 in 34% |
| Sites: first request received | 10.6 | 37.9 | 69.4 |  |  |  |  |  |  | sites-1 in 28% |
| Sites: last bid sent | 417.3 | 676.0 | 777.3 | 97.8 | 6.9 | 0.5 | 0.0 | 22.0 | 292.1 | waiting +247.9, computing +38.1; sites-1 in 15% |
| Validator: its sites' bids relayed | 83.4 | 946.4 | 2722.4 | 68.3 | 0.9 | 1.4 | 18.4 | 2.4 | 4.8 | began late +2304.2, own threads +177.0; validator-13 in 35% |
| Validator: all bids received | 575.6 | 1267.3 | 2900.9 | 193.8 | 5.8 | 0.1 | 93.8 | 3.9 | 146.7 | began late +2310.0, own threads +84.9; validator-13 in 30% |
| Validator: proposal received and executed | 1217.9 | 1907.9 | 3582.5 | 244.2 | 6.6 | 0.1 | 210.7 | 9.5 | 152.9 | began late +2220.9, own threads +224.1; validator-13 in 36% |
| Validator: vote synced and sent | 1242.2 | 1908.0 | 3582.5 | 16.6 | 0.1 | 0.4 | 0.7 | 0.2 | 0.3 | began late +2327.9, sending -0.1; validator-13 in 36% |
| Validator: next round opened | 1329.8 | 2037.4 | 3806.7 | 51.2 | 0.9 | 0.3 | 2.2 | 0.6 | 50.2 | began late +2309.0, computing +77.9; validator-13 in 35% |
| Sites: rows held, from the solve's last block | 1199.2 | 1501.7 | 1665.1 |  |  |  |  |  |  | sites-104 in 40% |

89 rounds: mean 1321 ms, p50 1090, p99 4679. A validator's event loop uses 602 ms of CPU time a round (426 to 713).

Over all solves, on the 21 validators that never failed, a round took 1,799 ms in the mean, of which the event loop computed for 782.

- The ten validators voted 35 s after their restart, and had their history after 139 s. The last client returned after 272 s. After four minutes one of them, on a machine that then lost 18 to 50% of its CPU time, had only 5,700 of about 14,900 connections; the redial window grows to 175 s after failed handshakes.
- One load step took 68 s until its schedule, with ten down: its solve opened 28 s after the step, and took 40 s.
- A validator's peak memory rose to 6.5 GB in the median, against 5.0 in run 4. The cause was not traced.

**What stands in the way.** The limit is about 2.3 s for a re-solve, and 0.07 s for a round. The validators now compute rather than wait: of a healthy round's 1.32 s, the loop computes for 0.60 s and waits 0.33 s for its own threads.
That profile is flat. In two minutes of one validator, no part of the loop had over a quarter, and a third of the execution went to meter readings, which join the rounds. A solve still has up to 260,000 bids, each of which every validator receives, hashes and checks.
15 s need fewer bids, and readings that cost a round nothing. Fewer rounds alone do not give that.

### Question for a further run
Run 5 has fewer but slower rounds than run 4, on other machines and with a launcher that no longer blocks. Did the changes slow a round, or did the machines?
Only the old validators on the same machines, with the same seed and the repaired launcher, can tell. That run ends after its first load steps.

### Run 6, at 8659f1c1 with the repaired launcher
It ran once, just after run 5, and was stopped after the faulty roll's repeat. Its schedules' checks were not read.

| Rounds, and seconds | 8659f1c1 | b464f0c2 (run 5) |
| --- | --- | --- |
| The cold solve | 156, 229 | 69, 87 |
| The roll | 17, 26.8 | 17, 27.6 |
| The small drift | 11, 11.5 | 13, 13.3 |
| The first load step | 29, 33.2 | 24, 30.5 |
| Its end | 26, 30.0 | 22, 36.6, and a repeat of 20.0 |
| The second load step | 23, 33.4, and a repeat of 16.9 | 14, 17.7 |
| Its end | 10, 9.5 | 18, 24.1 |
| The roll in which ten crash | 18, 42.2, and a repeat of 18.8 | 13, 43.0, and a repeat of 20.2 |

**The changes shortened the cold solve, but not the re-solves**: the healthy ones took 161 s in all before, and 170 s after. So the machines made run 5's rounds slower than run 4's, and the rounds that were saved are dearer ones.
The wrong guess was to tune the search by its number of rounds. At this size a solve costs what its bids cost.
