# The fixed cost of executing a round

## The problem

[The timeline](where-the-time-goes.md) charged a validator 24 ms of CPU time between a round's last bid and its executed proposal, at 400 sites. Most rounds ask 82 sites, whose floor at 4 us a bid is 0.3 ms.
At 40,000 sites, each active round merged and split the vectors of all sites.

## Method

A run of `benchmarks.resolve` with 4 validators supplied a ledger. Its blocks were executed again with 8 MB written between two of them, which empties the L2 cache, and each header was compared with the stored one.
So every change below is bit-identical on about 300 real blocks, besides the scenario transcripts. py-spy sampled that replay.

The machine's speed varied by a factor of 2 within minutes, so that even alternating runs once showed no gain at all. The figures at 400 sites are therefore of the old and the new code running at the same time on one core, three times.
Blocks with only readings, whose code did not change, took 4.1 ms in both.

## What the profile showed

An active round had about a thousand numpy calls of 4 to 5 us each with cold caches, and the kernels' loops were a fifth of its time. No function had over 4%.

| Change | Share of an active round before | After |
| --- | --- | --- |
| Standing answers in layers: the last full round's, and one of the sites renewed since. Their sums are updated, not recomputed. A partition replaces the sorts. | 17% | About 11% |
| The answer history is indexed by site, with one kernel call for each layer instead of a dozen numpy calls | 9% | 5% |
| Kernels for the arithmetic by zone: logarithms, minimum weights, price changes, and exact dot products in 16-bit digits | 11% | 3% |
| A block's bids are read once, and a block of bids skips the columns of readings | 7% | 5% |
| A kernel for the site tracker | 2.4% | 1% |

Both columns are shares of the time before, from the profiles. A tariff's terms are now cached, and positions are valued by market, since numpy is slow to broadcast over a last axis of length 2.

| CPU ms of a real block, 400 sites | Before | After |
| --- | --- | --- |
| Active round | 4.0 to 4.4 | 2.9 to 3.1 |
| Full round | 5.3 to 5.8 | 3.9 to 4.6 |
| Publishing | 5.6 to 5.9 | 4.5 to 5.0 |
| Opening | 7.8 to 8.2 | 6.4 to 6.8 |
| Confirming | 13.7 to 14.9 | 9.3 to 9.9 |

| CPU ms of `benchmarks.execute_block`, three alternating runs | 4,000 sites, before | After | 40,000, before | After |
| --- | --- | --- | --- | --- |
| Active round | 14 to 15 | 8 to 9 | 75 to 97 | 41 to 51 |
| Full round | 21 to 23 | 16 to 17 | 133 to 165 | 107 to 134 |
| Publishing | 23 to 32 | 19 to 20 | 159 to 168 | 145 to 184 |
| Opening | 27 to 28 | 20 to 24 | 167 to 248 | 194 to 223 |
| Confirming | 56 to 65 | 30 to 31 | 316 to 392 | 194 to 225 |

The peak memory at 40,000 sites fell from 2.4 to 2.1 GB. A job of under 2,000 signatures had run on one thread, and now splits from 250 on, among up to eight threads instead of five. That was not timed on eight cores. The new kernels make the first compilation 14% longer.

## Readings

A block's first reading costs 1.7 ms, over half of an active round, and 56 of 91 warm rounds had one. Relays now keep other entries out of active rounds for up to 500 ms, after which 22 of 95 had one.

I first let them join every eighth round. That also covers forced rounds, but it changes the timing of small districts, and `test_leader_cannot_raise_its_timeout_by_padding_its_blocks` then failed.
With 16 seeds, that test fails 4 times without any change, 5 times with a period of 4, and 6 times with 8. The honest successor includes the padding that its pool has fetched, and is late on probation. [That bug](bugs/bug-successor-inherits-padding.md) remains.

## Predictions

The leader announced a time one round's duration ahead, and keeps it within 100 ms. After an active round, a full one could miss that window, and two misses stop a follower's predictions. It now announces at least 100 ms ahead.

Followers could also skip a prediction whose time the leader can no longer keep. With both changes, a round of 31 validators took 68, 69 and 64 ms, against 74, 70 and 68 in alternating runs, so the gain is within the noise.
I dropped the second one, which matters only where rounds vary by over 100 ms. It failed `test_200_rounds_under_mixed_faults_at_20_mbit_per_s_end_within_60_s`, which allows 2.4 s between two chaotic runs.
Over six seeds, that difference was -0.5 to 2.5 s without it, and -1.8 to 5.3 s with it.

## Wrong guesses

- **The 24 ms were not execution.** After an early opening, the timeline took the previous round's complete collection for the new one, so the phase included receiving most batches. The validators' own stage counters show 14 ms of signature checks and execution and 5 ms of waiting, with the cold solve's full rounds included.
  The hook is fixed, and the tables of the earlier journal are wrong in how they divide those two phases.
- I suspected that the leader executes before it proposes. It does not.
- The log's records, the header's encoding and the state root were each under 1% of a validator's time, so no format was changed.

## What stands in the way

- **400 sites.** Execution is now 3 ms of an active round on an idle core, against a floor of 0.3, and 4 ms of a full one, against 1.6. It is spread over 80 functions. Without any of it, the round of 55 to 70 ms would still miss its targets. A full round's signatures take another 5 ms.
- **An active round is not proportional to the sites that it asks.** The certificate reads every standing answer at the new prices, and the selection every weight. That is about 1 us for each site of the district, half of what it was.
- **Opening and publishing** take about 0.2 s each at 40,000 sites, as before. A third of the opening still loops over the sites' declarations in Python. Together they are 3% of the target of 15 s.
