# Executing a block of 40,000 sites

## Problem
At 40,000 sites a re-solve took 41 s, and a validator 4.0 GB. Only a full round had ever been timed alone. `python -m benchmarks.execute_block` now takes a synthetic district through
whole intervals, and showed that the arrays were under half of a round, and that the blocks around a solve cost more than any round: 0.7 s to open it, 0.8 s for a minute's
readings, 1.7 s to settle, and 1.3 s for a checkpoint.

## Each change's own gain
Wall time in ms on one thread: medians of three alternating runs on an 8-vCPU virtual machine. **Its speed varied by up to a factor of two between runs**, so only larger
differences count; a column that changed nothing in a row shows the noise. Signatures and parsing are not included, and the rules are those before probe steps.

1. **Kernels** (3deb6b0) replace the exchange's numpy passes; see `kernels.md`.
2. **Columns** (f67d9b6): bids stay in their block's table, and meters are rows of one array that a kernel updates.
3. **Leaves** (ef238fa): requests and rows are encoded and hashed from columns, and opening a solve decodes fallbacks in bulk.
4. **Snapshot** (703fc4a): a checkpoint hashes the state's own arrays, and storage compresses them, without a copy.

| Sites | Block | Before | 1 | 2 | 3 | 4 | ... on 4 threads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | Forced full round | 11.8 | 7.9 | 7.2 | 3.8 | 5.8 | |
| | Active round | 3.6 | 3.0 | 3.6 | 3.2 | 3.8 | |
| | Opening | 10.0 | 9.7 | 10.5 | 5.1 | 5.8 | |
| | A minute's readings | 10.2 | 10.3 | 2.4 | 2.2 | 2.5 | |
| 4,000 | Full round that selects the active set | 59 | 25 | 16 | 20 | 19 | |
| | Active round | 17 | 9.1 | 6.5 | 7.3 | 7.0 | |
| | Opening | 100 | 78 | 69 | 30 | 32 | |
| | A minute's readings | 125 | 92 | 9.1 | 9.8 | 11 | |
| 40,000 | Full round that selects the active set | 430 | 294 | 141 | 129 | 126 | 113 |
| | Active round | 109 | 91 | 58 | 38 | 34 | 35 |
| | ... that asks all sites next | 284 | 276 | 265 | 131 | 128 | 102 |
| | ... that publishes | 251 | 303 | 242 | 144 | 132 | 138 |
| | Opening | 663 | 930 | 712 | 220 | 224 | 238 |
| | A minute's readings | 777 | 1,301 | 84 | 84 | 61 | 98 |
| | Confirming a plan, with a checkpoint | 657 | 849 | 736 | 739 | 652 | 801 |
| | Settling, with the last readings | 1,659 | 2,283 | 938 | 916 | 857 | 1,117 |
| | Checkpoint, with readings | 1,314 | 1,592 | 537 | 531 | 425 | 533 |
| | Peak memory, MB | 1,736 | 1,922 | 1,669 | 1,686 | 1,685 | 1,655 |

End to end, change 1 alone took 200 forced rounds of 400 sites and 31 validators from 14.3 / 13.4 / 12.8 s to 12.4 / 12.3 / 13.4 s, alternating on a quiet 32-core machine. A validator's peak
rose from 90 to 145 MB, and the district was ready after 4.4 to 4.9 s with both. The other changes were not timed alone in a running district.

No outcome changed. The pinned ledger kept its roots through changes 1, 3 and 4, and change 2 gave the same outcomes in 72 solves with late, repeated, forged and lying bids.

## Roofline
By my count a full round with two earlier answers moves about 40 kB per site: 8 to read the bid, 12 for convexity, 7 for the weights, and 13 for the sums and references.

| Part of a full round of 40,000 sites | Floor on one core, ms | Measured |
| --- | --- | --- |
| 1.6 GB through memory, at an assumed 20 GB/s | 80 | 70, without the references of the standing sites |
| If the next round is full too: SHA-256 of its 1 KB requests, with their tree | 30 | 35 to 45 |
| Bookkeeping by site, and selecting the active set | 5 | 45 |

So a round is within a factor of two of what these arrays allow, and below the prototype's 182 ms. At 400 sites it took 1.8 to 2.1 ms on a faster core, of which 0.85 ms were in kernels, a third of that for
SHA-256. The rest is some 400 calls on small arrays. That fixed cost is why **an active round of 400 sites gained nothing**, and an empty block went from 0.1 to 0.3 ms.

## What failed, and wrong guesses

| Guess | Result |
| --- | --- |
| Four threads make a round nearly three times faster, as in the prototype | They gain 0 to 20%, within the noise. Half of a block is now outside the kernels, and probably those wait for memory. |
| The snapshot sets the peak memory | It did at 4,000 sites (291 to 262 MB). At 40,000 the peak is in a solve, so **the benchmark's peak hardly fell**. A validator gains where it kept the 500 MB during the next solve. |
| A history in 32 bits halves it | It was there, and I removed it: one grid connection above 2 GW kept the whole array of vectors wide. Narrowing by row would save about 110 MB for a second kernel, and was not built. |
| A branch that is rarely taken costs nothing | The loop that adapts weights after a probe tested two unpredictable conditions per value, and took 1.0 ms of a 400-site round. Counting such values first, which vectorizes, took the kernel from 1.18 to 0.23 ms. |
| Duplicate bids can simply be counted | Each was 8 bytes of a header that every asked site receives, 22 to 51 kB in a real full round. But a receipt for an unlisted entry says that it was accepted. So above 128 for one reason, the indexes stay, as runs or as a bitmap. |

## What is left
Live memory at 40,000 sites, scaled from 4,000, is 0.4 GB between solves and 1.3 GB in a full round, with its parent state. Of that, 470 MB are vectors and gradients of four rounds, 120 the positions, and 110 the signed bids.

1. Settling builds a record per bill, and confirming makes some ten passes over 96 positions. Neither is in a re-solve, but a solve that falls due waits for them.
2. Opening still loops over the sites' declarations, for about 60 ms. They would have to be columns.
3. Merging the active set back copies 220 MB, although publishing needs only the vectors and the weights.
4. An execution slows down threefold beside a busy event loop (`kernels.md`).
