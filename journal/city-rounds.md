# The time of a city's round

## Problem
A re-solve of 40,000 sites took up to 32 s against a target of 15, with a mean round of 1.09 s against a limit of 0.07 ([city-run.md](city-run.md)).

## Method
- **Traces of the city.** A run on separate machines without AVX-512, before these changes, gave `benchmarks.timeline` traces of 30 validators and samples of one. A fifth of those machines lost 20 to 50% of their CPU time to their hosts.
- **`benchmarks.mirrored_validator`** is one real validator of 40,000 sites, whose peers and sites answer at once. It shows a validator's own path, and nothing of the differences between machines.

## Where the time went
Single rounds of one drift solve in the city, in ms from the first validator's opening, for the median validator.

| Round | Own bids relayed | All bids received | Executed | Next round | The last relay had opened the round at |
| --- | --- | --- | --- | --- | --- |
| Full | 183 | 1,859 | 2,350 | 2,458 | 923 |
| The active one after it | 87 | 906 | 969 | 995 | 787 |
| Active, with no late relay | 48 | 177 | 318 | 354 | 12 |
| Active, with one | 47 | 802 | 889 | 920 | 767 |
| Active, with readings | 64 | 503 | 781 | 908 | 456 |
| Publishing | 43 | 410 | 721 | 899 | 54 |

**The tail was the largest loss.** Every validator had all bids at the same moment, which was that of one relay's batch. In 20 of the 34 rounds that relay had opened the round over 200 ms late, since it was still executing the previous block, for 300 to 650 ms against the median's 110. Its lateness beyond 150 ms adds up to about a quarter of the solve's 31 s. It was another machine every few rounds, so the rule for a relay that is slow twice in a row seldom applied.

## Changes
| Change | Cause | Own gain |
| --- | --- | --- |
| First standbys send the requests and rows of a relay that has not voted at the finalization | The tail | See [below](#a-slow-relay) |
| No predicted block above 5,000 sites | The announced time missed, and the traces show slow relays with two executions in a round | Up to 400 ms of such a relay's round; not timed alone |
| A certified proposal is executed without signature checks, and later rounds' bids are not reported as omitted | A validator that nobody waits for must catch up by itself. One spent 7% of its loop on the signatures of such reports. | 3 s of CPU time in a full round without lanes, calculated |
| Prechecks start as batches arrive, and an execution waits for those that run | One job for each iteration of the loop had left two thirds of the checks to the execution | After the proposal, a full round takes 450 ms instead of 650 without lanes |
| The signature cache is searched by kernels | The dictionary took a tenth of a full round's execution, under the GIL | About 30 ms of a full round, from the samples |
| Convexity is checked by the pairs of each layer | Each of up to 30 layers took a pass over all bids | A late full round's kernels took 189 ms instead of 262 on one thread, in one run each on a busy machine |
| A kernel's threads share a cursor, and calls under a millisecond have no threads | 86 fork-joins in an active round, each as slow as its slowest core | Not separable on a busy machine |
| Merkle levels, ranges, large copies and the index of asked sites are kernels or arrays | Passes over all sites in the interpreter or in several numpy calls | Most of the gain of opening and publishing below |
| A delta's group is applied as one word | The largest item of receiving | 1.18 to 0.88 us a bid |
| Rows and bills are written after they have been sent | 35 MB on the event loop before the first row | 15 ms of the commit's 48 with an idle disk; the samples had 110 ms on a busy one |
| Only sessions near the first standby are ranked | 14,000 were, in most rounds | 2.5% of the loop's samples before |

The state roots of a synthetic solve of 40,000 sites are the same before and after, and the golden ledgers replay with 1, 2 and 5 threads.

## One validator, before and after
`python -m benchmarks.mirrored_validator --workers 7 --intervals 0` on eight cores of an idle machine without AVX-512 IFMA, at 9ebb07dd and 1dd3c9b3, alternating three times with two copies at once. Each cell has the median and the range of those six runs, in ms until the validator's vote.

| Block | Before | After |
| --- | --- | --- |
| First round | 959 (840 to 1,049) | 814 (793 to 868) |
| A later full round | 966 (858 to 1,059) | 816 (732 to 842) |
| Active round | 162 (138 to 179) | 146 (131 to 151) |
| ... that opens a full one | 235 (209 to 267) | 232 (214 to 247) |
| Publishing | 296 (240 to 362) | 251 (215 to 509) |
| Opening | 332 (245 to 434) | 224 (212 to 250) |
| Confirming | 366 (320 to 437) | 362 (330 to 424) |

An active round's CPU time rose there from 325 to 416 ms, since executions repeated running prechecks. They now wait for them, which that comparison lacks.

## A slow relay
`benchmarks.resolve --sites 2000 --validators 4 --solves 3` ran with two workers each, on seven or eight cores of an overloaded machine. One validator slept in each round's execution, for an exponentially distributed time with a mean of 150 ms. Each cell is one run, with and without the standbys' requests.

| | Seed 79, without | With | Seed 80, without | With |
| --- | --- | --- | --- | --- |
| Seconds per round of the re-solves | 0.54 | 0.34 | 0.52 | 0.45 |
| Their rounds | 41 | 52 | 28 | 31 |
| Rounds of all solves that lacked a bid | Not counted | Not counted | 23 of 101 | 2 of 103 |

The re-solves took more rounds in both pairs, which was not traced. The slow validator stayed within four blocks of the others. One schedule of each run with seed 79 passed the check, and none was checked with seed 80. **The gain in a city is an estimate from its traces**, until a run there shows it.

## Wrong guesses, and what was not built
- **The leader does not execute before its followers.** The wait that looked like it was the last relay's.
- **I expected the prechecks on arrival to halve a full round.** With lanes, on a busy machine, the round took as long as before: the loop's own CPU time rose from 466 to 575 ms beside the busy threads. With each batch split again among the kernels' threads it took a quarter longer.
- **Kernels that keep the GIL, a longer switch interval and three precheck threads** were all within the noise, paired within one run.
- **A standby that takes over the late relay's sites** would duplicate their bids, and a block with duplicates is parsed and written twice. It is needless, because the late relay's loop is free.
- **Parsing batches on threads** would free only the sixth of receiving that is in the two kernels. Not built.
- **An active round is still not proportional to its sites.** The certificate reads every standing answer at the new prices, 128 MB, and the selection every weight. A bound that skips sites whose regret cannot have changed would alter the ranks and so the results.

## What stands in the way
- **Signatures without lanes** are 3 of a full round's 4 s of CPU time, so 0.5 s on eight cores.
- **Receiving a full round** takes the loop 0.3 s here and 0.7 to 1.0 s in the city, spread over TLS, deltas, two copies, hashing and MACs. None is over a fifth.
- **Readings that have waited 10 s join the rounds**, and add about 0.4 s to each of five or more.
- **With ten validators down** every other one is in the quorum, so the slowest execution sets the pace again.
- **The block that runs the bills** still takes 2.2 s, mostly for Python objects for each bill. It precedes a roll, and so counts only from a load step.
