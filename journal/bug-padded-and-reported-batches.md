# Padded blocks stalled followers, and reported spam loads the leader

**Found by** the project's own records; see [safety-review.md](safety-review.md). The first half is fixed, and the second is open.

## A padded block

**How it showed.** A faulty leader filled a block with entries that are slow to execute, and every follower stalled for about a second before it was replaced.

**Cause.** Pools and blocks were limited in bytes. 2.9 MB hold 8,000 entries that each check two signatures, or 29,000 small ones.

**Fix.** In pools, blocks and a relay's window, an entry counts as at least 512 bytes, and a costly one as 8 KiB. A block of 400 sites thus holds at most 5,700 entries or 360 costly ones. Followers refuse a larger one without executing it. Since the pools' quotas use the same measure, those of `f` relays still fit in an honest leader's block.

**Test.** `test_block_that_would_stall_the_followers_is_never_executed` in `tests/simulator/test_costly_blocks.py`.

## Reported spam

**How it shows.** Faulty relays give a batch to one honest validator, and all report it as omitted. With `f + 1` reports the leader fetches it, names it, and then serves it to every other follower. In the test it sends five times what the relays have sent; with 31 validators that is 20 times.

**Why it is open.** Followers replace a leader that omits a batch with a quorum of reports. `f` of those reports may be hidden from the leader, so it cannot tell such a batch from spam. These options were worked through on paper, and none was built:

| Option | Why not |
| --- | --- |
| A byte budget per block for reported batches, most reports first | Faulty validators give spam as many reports as a required batch has, and then have every honest leader replaced. |
| A small share of reports per relay | Each of 21 honest validators reports its own share. At the size of a round's bids, that is still a full block. |
| A second round of reports, so that `f + 1` honest validators hold what the leader must name | It halves the load. Faulty acknowledgements give a batch a quorum with just as many holders. |
| Followers fetch from the validators that have voted | It spreads the load, but each follower still receives a full block per round. |

On links of equal speed, ten faulty validators can also saturate an honest one's link directly, which the promises exclude.

**Test.** `test_faulty_relays_cannot_make_the_leader_send_more_than_they_do` in `tests/simulator/test_reported_spam.py`, which is expected to fail.
