# Padded blocks stalled followers, and reported spam loaded the leader

**Found by** the project's own records; see [safety-review.md](../safety-review.md).

## A padded block

**How it showed.** A faulty leader filled a block with entries that are slow to execute, and every follower stalled for about a second before it was replaced.

**Cause.** Pools and blocks were limited in bytes. 2.9 MB hold 8,000 entries that each check two signatures, or 29,000 small ones.

**Fix.** In pools, blocks and a relay's window, an entry counts as at least 512 bytes, and a costly one as 8 KiB. A block of 400 sites thus holds at most 5,700 entries or 360 costly ones. Followers refuse a larger one without executing it. Since the pools' quotas use the same measure, those of `f` relays still fit in an honest leader's block.

**Test.** `test_block_that_would_stall_the_followers_is_never_executed` in `tests/simulator/test_costly_blocks.py`.

## Reported spam

**How it showed.** Faulty relays gave a batch to one honest validator, and all reported it as omitted. The leader fetched it, named it, and served it to every other follower. In the test it sent five times what the relays had sent; with 31 validators that is 20 times.

**Cause.** Followers replaced a leader that omitted a batch with a quorum of reports. `f` of those can be hidden from the leader, so it had to name a batch with `f + 1`, of which only one need be honest.

**Fix.** A second round, as in Bracha's broadcast. A holder *confirms* a batch once a quorum has reported it. The leader names a batch with `f + 1` confirmations, and followers demand one with a quorum of them. So `f + 1` honest validators have received every batch that an honest leader names, and it serves at most `f` others. No rule for votes changes, so safety is not affected.

**Options that were dropped, on paper.**

| Option | Why not |
| --- | --- |
| A byte budget per block for reported batches, most reports first | Faulty validators give spam as many reports as a required batch has, and then have every honest leader replaced. |
| A small share of reports per relay | Each of 21 honest validators reports its own share. At the size of a round's bids, that is still a full block. |
| Followers fetch from the validators that have voted | It spreads the load, but each follower still receives a full block per round. |

**Cost.** One more broadcast, only for an omitted batch, so censorship is noticed one message delay later. A batch that fewer than a quorum have reported expires, and its clients send their entries again.

**Limits.** A relay that also evicts its batch from the holders' pools has the leader serve 20 copies for its own 11. While `f` validators are down, the leader takes the others for honest, and names whatever it holds.

**Tests.** `tests/simulator/test_reported_spam.py`.
