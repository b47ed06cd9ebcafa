# Small gateways: idle traffic, disk writes and memory

An idle site with its meter used 217 MB a day, an idle validator 5.6 GB, and a busy agent wrote 950 MB a day. `benchmarks.idle` reproduces the first two at 3916b163. Each figure here is one run on four cores of a busy machine;
bytes are counts, so they vary only with the number of readings in the window. "Before" is 180 s, and "after" 240 s, with seed 1. [Performance](../docs/performance.md#small-gateways) has a longer run with another seed.

## Idle traffic, by cause

| MB a day | Before | After | Change |
| --- | --- | --- | --- |
| Agent: keepalive probes | 107 | 8.7 | Only the relay's connection is probed each second. A first start also kept a second client for readings, 9 MB. |
| Agent: polls | 53 | 5.4 | A brief status over an open connection, instead of a TLS handshake each time |
| Meter: polls | 52 | about 4.4 | The same |
| Meter: keepalive probes | 8.7 | 3.5 | They begin after 2 s instead of 1 s, with the same timeout. |
| Meter: readings and receipts | 7.2 | about 6.9 | None. A receipt has a certificate. |
| Validator: statuses and blocks | 5,555 | 884 | Statuses every 4 s, except to a watcher |
| Validator: port probes | 95 | 92 | None, since fewer would notice a closed port later |
| Validator: clients | 61 | 8 | As above |

Traffic and detection time trade directly: an empty segment and its acknowledgement have 104 bytes, so 30 peers at 200 ms cost 2.7 GB whatever a status holds. Compressing statuses was therefore not tried. The missing concept was *who is waiting for whom*.
Between solves only the leader's failure can delay anything, and everything else makes a validator alert. The worst case, a failure just as a solve opens, is the same as before.

Options that I rejected by calculation:

- Pushing problems to clients instead of polling costs nothing, but paused validators push nothing, and their kernels answer the probes.
- A fast status to one neighbour, which reports silence, would notice a follower in 1 s for another 170 MB.
- A standby with slow kernel probes needs a long `TCP_USER_TIMEOUT`, which also applies to its data. Polls in turn keep the timeout at 4 s.

## Detection times

The clients' were measured by dropping packets with nftables, 12 times each, with seven validators. The validators' are the bounds of `tests/simulator/test_idle_statuses.py`, or follow from the constants.

| Silent failure | Before, s | After, s |
| --- | --- | --- |
| The leader; any validator in a solve | 0.5 | 0.5 |
| The leader and its successor, until a third leads | 0.5 | 1.0 |
| A follower between solves | 0.5 | **4.5** |
| An agent's relay | 4.2 to 5.1 | 4.3 to 5.1 |
| An agent's own link: the first redial; all connections closed | 4.3 to 5.0 | 4.1 to 5.1; **5.4 to 6.3** |
| A meter's link | 3.1 to 4.1 | 3.2 to **5.1** |
| One standby, while the relay works | 4.1 to 5.1 | **4.7 to 18.6**; up to 60 with 31 validators |
| A halt, from a validator's report until a client asks further | 2.5 to 5; 10 to 20 at 400 sites | 5, and 2 more if the polled validator is paused |

A meter's only validator can hide a problem of the ledger from the meter's status for up to 10 minutes, but cannot fake a receipt. An agent's validators can do so until the honest one has its turn.

Wrong guess: I expected a poll to speed detection up. Data suspends the probes and restarts the timeout, so 5 of 12 outages took 7 to 8.3 s. A poll now waits while a probe is unanswered.

## Disk writes

Each solve replaced `devices.json`: 25 to 37 kB after one interval, of which half were the checkpoints. Compressing it alone leaves 6 to 8 kB, and keeps the rename with its two syncs. Against the last whole file as zstd's dictionary, a solve changes 1.5 to 4.3 kB, which is one page in place.
With four validators, a solve's writes fell from 47 to 19.5 kB. The 950 MB were 120 kB a solve; this benchmark, whose records are young, does not reach that.

## Memory

scipy took 45 MB, and is now loaded at the start only by sites with on/off plant or a fleet. Any other site loads it when its program is first infeasible, which delays that one answer. An agent fell from 195 to 154 MB, and its private part from 93 to 70.

## A site's CPU time for a bid

Three alternating runs of 200 sites and 100 forced rounds, with a thread's clock around each function, which itself adds a few us to each. The machine's speed varied by 20%, so compare with the signature.

| us | Before | After |
| --- | --- | --- |
| Preparing the answer | 48, 51, 57 | 26, 27, 28 |
| The signature, unchanged | 41, 45, 48 | 43, 45, 48 |
| All | 446, 474, 510 | 456, 465, 493 |

The request was decoded twice, and the shift in every round. The rest of a bid is the local step 87, convexity 70, receiving 70, sending 60, encoding and the notice 45, and about 75 in the event loop and the simulation. A site that a round does not ask gets no message, and so costs nothing.

Two attempts failed. Fewer numpy calls in the convexity check and bounds without broadcasting gained nothing (70 to 76 us). Two kernels for that check gained about 12 us, or 2.5%, which is not worth their code. The cost is that of cold caches, since each site runs once a round.

On publication a site checks one path, and its process one certificate. With 600 sites on four cores, a relay took 12 to 53 ms to build and send its 150 updates, while all processes competed for the cores, and the rows were held about as fast as they were sent. I changed nothing there.

## Twenty sites on 4G

`benchmarks.wan --mobile-sites` gives the slowest of 20 sites a round trip of about 300 ms. Every round asks it, so that is the floor of a round. The median block took 330 to 390 ms, and the mean round 400 to 420.
A request has three segments and a bid one, so over half of the rounds lose one of their 80, and wait for it or for the window's end. Sending each request and bid twice would remove most of that 20%, at twice a site's traffic; I did not build it.

## What stands in the way

- **A validator of 400 sites: about 3 GB by calculation, against 1 GB.** Its readings fill a block every 2 s, whose 120 votes alone are 1.5 GB. Batches and acknowledgements add 0.6, statuses 0.4 and clients 0.4. Fewer blocks would delay the readings that trigger a solve. The leader uses 3.5 GB even with 8 sites.
- **A site's rolls** come on top of its idle traffic: a solve took 37 kB with four validators, and takes more with a larger committee or more rounds.
- **Disk writes: 153 MB against 100.** A solve needs three ordered writes of one page each: its number before the first bid, the proof, and the record. That floor is 96 MB. The kernel counts 19.5 kB, with the log's page and the second pages of larger records.
- **Memory: 154 MB against 130.** LLVM, which only links the kernels, keeps 48 MB of clean file pages. Avoiding it needs a loader of object files of our own.
- **A bid: about 470 us against 200.** No part exceeds a fifth. The sites take 13% of a round's CPU time on one machine.
- **4G: 6.5 to 8.1 s and 9.5 to 13.1 s, against 6 and 10.** At the floor, those solves' 16 to 20 and 23 to 31 rounds would take 4.8 to 6 s and 6.9 to 9.3 s. The gap is the retransmissions.
