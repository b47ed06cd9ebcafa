# The cost of executing a round

## Problem
`execute_block` is on every round's critical path on every validator, and was its largest CPU item. Each site's request
also took 2.3 KB, which is hashed by all validators and cannot be compressed, since its size would leak. The aim was
under half the time. **It is narrowly missed: the time is 53 to 56% of what it was.**

## Result
CPU ms per block of synthetic sites, on an otherwise idle 32-vCPU AMD EPYC virtual machine. The versions alternated, and
each cell has the three runs' medians.

| Sites | Processes | Before (9462a1f) | After (b98ffe9) | ... in blocks of 100 sites (31f675e) |
| --- | --- | --- | --- | --- |
| 400 | 1 | 7.8 / 7.9 / 7.4 | 4.7 / 4.7 / 4.7 | 4.3 / 4.1 / 4.3 |
| 400 | 32 | 15.6 / 15.2 / 15.3 | 8.5 / 8.9 / 8.8 | 8.1 / 8.3 / 8.5 |
| 4,000 | 1 | 71 / 70 / 70 | 45 / 44 / 45 | Not run |
| 4,000 | 32 | 154 / 147 / 153 | 79 / 85 / 88 | 81 / 78 / 81 |

With 32 processes and 400 sites, blocks of 25 took 10.2 to 10.7 ms, and blocks of 200 took 10.8 to 11.1. The benchmark's
peak memory at 4,000 sites fell from 533 to 270 MB, and a request from 2.3 to 1.0 KB. These changes were not timed alone
in a running district, and a whole validator's memory at 4,000 sites was not measured again.

## Each change's own gain
The changes landed together (097728f), so their gains are by function: CPU ms on 53 recorded rounds of a generated
400-site district, the fastest of five replays on a busy machine. The whole block took 10.1 ms before and 6.7 ms after.

| Change | Function | Before | After |
| --- | --- | --- | --- |
| Steps are powers of two, sent as one byte | The request document | 2.23 | 1.06 |
| ... so the gradient is a shift, not a division | `derive_answers` | 0.71 | 0.43 |
| Vectors are stored in 32 bits | The convexity check | 1.80 | 1.20 |
| Weights are 16-bit logarithms, and have no memory of earlier rounds | `update_exchange` | 3.22 | 2.15 |

A round that late bids may still answer keeps 5 bytes per value instead of 16, and each first bid as bytes only, not also parsed.

I expected steps that are off by up to 41% to cost rounds. They do not. Means on 8 districts of 40 sites, the variants
in a floating-point model:

| Design | Cold | Roll | Drift | Outage | Worst gap |
| --- | --- | --- | --- | --- | --- |
| Before | 33.6 | 9.9 | 11.1 | 27.5 | 0.021% |
| Powers of two | 34.6 | 10.2 | 11.0 | 27.0 | 0.022% |
| ... without the decaying sums, which were two int64 arrays | 33.0 | 9.5 | 11.1 | 27.0 | 0.023% |
| ... and with only a site's own change in power and cost, which would save 5 passes | 36.0 | 10.1 | 12.4 | 27.9 | 0.029% |
| The integer code, with the changes for shortages | 31.9 | 9.8 | 12.1 | 26.4 | 0.024% |

## Roofline
One numpy pass over 76,800 values in cache takes 16 to 33 us in int64, and 7 to 14 us in int32. A broadcast operand
makes it 25 to 44 us, an inner product 44 us, and an unsigned division 180 us.

| Part of a 400-site round | Work | Floor, ms |
| --- | --- | --- |
| Gradients, weights, pulls and references | About 60 passes and one division | 1.5 |
| Convexity against four answers | 16 passes, over 3.7 MB that is not in the core's cache | 0.4 |
| Requests | 400 encodings (0.18) and hashes of 1 KB (0.46) | 0.65 |
| Python per entry | Five loops over 400 bids | 0.3 |
| Sum, against 4.3 measured | | 2.9 |

The rest is calls on small arrays, and cache misses. No line takes more than 7% of a round. With 32 processes every figure
doubles. The arithmetic itself is some 100 operations per value, which one compiled loop would do in about 0.3 ms, so
the floor is that of one pass per operation.

## What failed

| Option | Result |
| --- | --- |
| Convexity on only the rows that moved | Half of all rows never move, but gathering the others cost most of that: the check fell from 17% to 15% of a block. |
| ... on only the values that moved (35% early, 3% late) | 1.5 ms against 1.0 in early rounds, and 0.9 against 1.3 after round 40. Re-solves consist of early rounds. |
| Leaving rows that never move out of the update | It costs no rounds. Not built: it needs the same gathers, and a stand-in for those rows when no other can move. |
| Computing in int32 | Not built. Products need 64 bits, a casting inner product takes 88 us, and division is hardly faster (156 us). |
| Comparisons instead of the weights' division | As many passes as the division costs, and no fewer rounds. |
| Each site's limits encoded once per solve | 0.05 ms in isolation. Not adopted. |

`reduceat` is four times faster than `max` along a short axis (15 against 59 us), and copying a SHA-256 context a tenth
faster than creating one. Both are in b98ffe9, and too small to see in the replay. A short "unchanged" bid was not built,
because the batches' stream compression already removes most of a repeated vector.

## Numba, measured and not adopted

The pass that computes the price responses was written as one Numba loop, with the sums by zone fused in. It was bit-identical. CPU time in ms,
medians of 60 calls in each of two runs on a busy machine:

| Sites | numpy | Numba |
| --- | --- | --- |
| 400 | 0.29 and 0.47 | 0.053 and 0.067 |
| 4,000 | 3.9 and 3.8 | 0.59 and 0.44 |

A process with the compiled code in its cache took 1.2 s more to start, and 124 MB more. If the other passes gained as much, a 400-site round would lose
about 3.5 ms of CPU, and a full round of 40,000 sites about 0.35 s. That is an estimate: the other passes were not written, and no district ran on it.

It was left out for now, for three reasons. A 400-site validator would come close to its 300 MB. A site's agent shares the convexity code and must
not pay that memory, so those two passes would stay in numpy or exist twice. And Numba's cache needs a writable directory, which the service's
sandbox gives only below its data directory; without a cache every start compiles. `kernels.md` says how these were solved later.
