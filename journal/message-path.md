# The path of a message

## Problem

A validator's event loop was busy for 43 ms of a 69 ms round at 400 sites, and only a third of that was execution. 200 forced rounds on the WAN took 30 to 33 s, against a target of 24.

## Method

*Slowed* runs are real districts of 400 sites and 31 validators on four busy cores, with the protocol's clocks and links slowed 8 or 10 times. They give counts, bytes and shares. Their CPU times vary twofold with the machine's other load, and they hide
most of the CPU's latency, so their wall times are too low. *Idle* runs used 32 idle cores; those of the last section had no AVX-512 IFMA, and the others probably neither. *Paired* variants took turns within one run, every one to four rounds, which cancels the host's noise.

## Profile

One validator's round in a slowed cold solve at be6d6138, and in forced rounds with active sets at 1e021ab9. The machine was less busy in the second run, where a signature took two thirds of the time.

| Work | Count | us each | Count after | us each |
| --- | --- | --- | --- | --- |
| A batch received, with TLS | 33 | 449 | 30 | 209 |
| A vote received | 59 | 67 | 59 | 36 |
| A bid received | 13 | 138 | 11 | 78 |
| A status received | 4 | 262 | 2 | 131 |
| A frame written | 112 | 72 | 105 | 41 |
| A job of signature checks | 8.8 | 1,009 | 6.5 | 702 |
| A step, without its writes and jobs | 19 | 690 | 18 | 350 |

In a loop, receiving a batch took 145 us on the same machine. The rest is cache misses: each process runs between others, and no function has over 5% of the time.

## Each change's own gain

| Change | Gain |
| --- | --- |
| Deltas in one history buffer, with a kernel at each end | Expanding a round's batches, slowed: 3.3 to 0.7 ms, or about 1.0 at equal load |
| A tree of masks, and signatures without masks | A synthetic bid with its tag: 157 to 140 bytes. A forced round on the WAN: 120 to 114 kB sent. |
| Prechecks that wait for an eighth of the sites, and shrink towards a round's end | 8.8 to 6.5 jobs a round. It was not timed alone. |
| Window rules applied once, `cached_property` without a lock, votes dropped behind their certificate, fewer checks after a step | Not timed alone |
| All of the above | `benchmarks.receive_round`: 4.5 to 3.6 ms, in one run each. Idle, full rounds: 87 to 79 ms of CPU time, and 106 to 98 ms a round, in one run each. |
| The leader's copy of a batch at half of its turn | Slowed WAN, paired, 20 rounds each: 107.7 to 102.3 ms a round |

The leader was the last receiver of one relay, so it completed a round no sooner than its followers, who then waited a message delay and up to 13 ms of its uplink for the proposal.
Making it the first receiver gave 100.9 ms, since its downlink then sets the pace. That was not adopted: where uplinks are slower than downlinks, the proposal would precede the other copies by so much that followers would fetch them from the leader.

## What failed

Idle and paired, in ms per round. Each cell is the mean of about 50 rounds.

| Variant | Full rounds, before the changes | After | With active sets, after |
| --- | --- | --- | --- |
| None | 105.9 | 97.8 | 61.3 |
| The vote log's sync on a thread | 108.2 | 99.7 | 65.5 |
| A pause of 2 ms while a quarter of the bids is missing, so that more batches share a wake-up | 104.8 | 97.2 | 61.0 |
| A full step every 40 ms instead of 10 | 104.5 | 96.8 | 61.6 |

- **I expected the sync on a thread to gain 3 ms.** A core that waits for the disk runs another process, so nothing was idle, and the thread cost 2 to 4 ms of CPU time. It may pay on a validator's own machine with a slow disk, which was not measured.
- **I expected about 60 wake-ups a round.** There are 14 to 19 steps, since a busy validator finds several messages each time. So neither the pause nor rarer full steps matter.
- **Encoding a batch once for all peers** would save 3 us a peer. The write takes ten times that.
- **Ignoring acknowledgements of batches that are already proposed** took one from 142 to 81 us at unequal load, at the leader alone. It was removed again: the gain is within the noise.
- **Prechecks while a proposal still lacks a batch** changed nothing in the timing model with signature checks (32.4 and 31.6 s for 200 rounds under mixed faults, either way), and were removed.
- **Three of the simulator's tests pass only by their seed.** Ordering the leader's copy inside the node changed which message drew which latency, and they failed. Without that change, they fail for some of 40 other seeds too:
  `test_faulty_relays_cannot_make_the_leader_send_more_than_they_do[3]` for 8, `test_validator_that_takes_a_snapshot_below_its_own_log_completes_a_quorum` for 2, and
  `test_bid_that_passes_by_mac_at_some_validators_splits_nothing[4]` for 1. In the first a block cuts a batch, probably for its signer's quota, while the bound on served copies holds. The second misses its own precondition, and the third probably races its clock jump.
  The order now belongs to the process, like that of a broadcast, so the simulator and its timing model do not have it.
  `test_200_rounds_under_mixed_faults_at_20_mbit_per_s_end_within_60_s` subtracts two single runs, each of which varies by 4 s with the number of leader changes. Both removed changes made the subtracted run faster, and so failed it.

## Not built

- **The finalize vote in the write of the next batch** saves 30 of 105 writes and 30 of 91 reads, an estimated 4% of the CPU time on one machine. It would delay the commit until most batches are in, and so slow a validator that has its own machine.
- **Sending the requests in the middle of a step.** They already leave before the finalize vote's sync and the commit, and wait for about 0.5 ms of other work.
- **Short digests in a proposal** would save up to 6 ms on the WAN, most of which a follower now spends executing the predicted block.
- **Tags of 8 bytes for bids** would save 3 kB, or 1 ms on the WAN.

## What stands in the way

`python -m benchmarks.wan -- python -m benchmarks.resolve --solves 0 --min-rounds 200` ran idle and without `simd`, alternating, with seeds 61 to 63. Every schedule passed the central check.
The later commit also has faster execution and a few changes of the rules, so the difference is not that of this file's changes alone.

| Commit | Seconds | A validator's CPU time, ms a round | Sent, kB a round |
| --- | --- | --- | --- |
| be6d6138 | 35.8, 30.3, 29.6 | 110, 98, 98 | 115, 110, 111 |
| e39a8234 | 32.7, 28.9, 29.2 | 100, 93, 96 | 109, 104, 105 |

**The target of 24 s is missed.** The floors are from the link's delay and rate, with 64 kB a round.

| Stage, ms | Seed 62 | Slowed, with `simd` | Floor |
| --- | --- | --- | --- |
| Requests, local steps and bids | 46 | 35 | 27 |
| Batches | 42 | 36 | 26 |
| The remaining signatures, execution and the proposal | 40 | 15 | 10 |
| Sync and notarize votes | 16 | 15 | 13 |
| Round | 144 | 101 | 76 |

- **Without `simd`, signatures and execution end 30 ms after the last batch.** The batches arrive within about 25 ms, and libsodium needs longer for their 400 signatures, on the one thread that also receives them. A validator with spare cores could
  check them on threads, which it does only from 2,000 sites on. With `simd` the target is probably near, but no idle machine with IFMA ran it, and the slowed figure hides the CPU's latency.
- **Requests are 33 kB of a round**, or 13 ms of the uplink. Each has 1,030 bytes of its own, a Merkle path of 750, and about 600 for the header and the votes. They were not changed.
- **On one machine, a round is its CPU time.** Without `simd`, a validator's 79 ms and the sites' 13 ms per core made a full round of 98 ms. With it, a slowed round of 35 ms has 8 of execution, 5 of signatures and 5 of system calls and TLS.
  The other 17 are the interpreter around 210 messages and 18 steps, against a floor of 3, and no function has over 0.5 ms. A batch still takes 120 us in a loop, against a floor of 33.
  Only fewer messages, or a compiled path from the socket to the pool, would change that.
