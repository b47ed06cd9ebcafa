# The simulator's tests with other seeds

**Problem.** Five tests were known to pass only by their seeds. A model ran them, and the random campaigns, with fresh ones, and traced each failure.

**Method.** A fixture replaced the seed of `create_cluster`. Its first version patched another copy of `conftest`, so 480 runs passed with seed 0. Printing a draw showed that.

## Campaigns
`python -m tests.simulator`, before the changes below:

| Options | Seeds | Failed |
| --- | --- | --- |
| `--validators 4` | 810000:810150 | 0 |
| `--validators 7` | 820000:820050 | 0 |
| `--witnesses --byzantine` | 830000:830050 | 830038 |
| `--handover` | 840000:840050 | 0 |
| `--validators 5 --lanes` | 850000:850040 | 0 |

After them, seeds 860000:860040 of the first row and 870000:870050 of the third passed.

**Seed 830038** was first taken for the checker's error. Three of four disks were rolled back, and the Byzantine validator supplied the lost blocks with a certificate that lacked validator 0. That validator voted in the next view, which contradicted nothing. The two honest signers noticed their loss, so no quorum could form.
The [promise](../docs/promises.md) excepts a rollback that nobody reveals, but that campaign's checker did not. It now excuses a vote in the forgotten term, and nothing else, beside adversaries and if a witness's proof lacks the validator's signature.

The first version of that excuse asked the validator's own tally whether it had seen a lost vote, and so hid [a bug](bugs/bug-proof-at-tip-hides-lost-vote.md): a second proof had shown one, and the validator had ignored it.
The excuse now ends once a valid proof or an honest greeting has delivered such a vote. That fails the original run again, and seeds 830000:830060 of the later code pass.

## Scripted tests
Seeds 1 to 40:

| Test | Failed | Cause | Afterwards |
| --- | --- | --- | --- |
| `test_sync`, a snapshot below its own log | 0 | Its setup had already been corrected. | |
| `test_costly_blocks`, padding | 0 | [Already fixed](bugs/bug-successor-inherits-padding.md) | |
| `test_relay_attacks`, a bid that passes by MAC, with 4 and 7 validators | 5 of 80 | Three: the test's clock jump | 0 |
| | | One: [a follower's own wait](bugs/bug-follower-blames-leader-for-own-wait.md) | 0 |
| | | One: [windows that differ](bugs/bug-relay-shortens-followers-window.md), which is open | 1 of 80 |
| `test_reported_spam`, three or four holders, with either quota | 5 of 160, all with three and the default | The test | 0 of those 40 |

**The clock jump.** All clocks jump by 15 minutes at once, but a validator's time is a median, which follows only when its peers have reported. A leader that proposed 3 to 5 ms after the jump got no votes, and was replaced. The test now holds its proposal until its time has jumped.

**The spam.** The faulty relays' batches hold one key's numbered entries. If a later batch reaches an earlier block, the overtaken entries are stale, and use the shared quota of 256 kB. After 67 of them the filter discards the rest, as it should, and so a whole batch vanished.
The test looked for it in the stored block. It now requires that exactly one finalized proposal names each batch, and that the ledger keeps each whole unless it was overtaken.

## Links near the wait limit
`test_link_delay` required the last leader change within 40 s of a rise of the delay to 1.5 s. That failed for 3 of 10 seeds, and for 3 of 7 before these changes.
Most blocks then take 4.5 s, within the limit of 5 s. The limit is suspended after `f + 1` slow terms, but a term lasts until enough followers see a slower block at once: 45 s with seed 0, and over 180 s with seed 6. Blocks are finalized meanwhile.

That case is now an expected failure. A further test has no deadline: it allows `f + 1` changes in the 150 s after the first 5 s, and requires three blocks in each 30 s. Seeds 0 to 29 pass.
It fails if the limit is never suspended, without the margin of a fifth, and without [counting a slow pending block](bugs/bug-slow-first-term-not-counted.md). The case of 1.8 s keeps its deadline, which seeds 0 to 10 meet.

**The withheld batches.** `test_round_delays` polled whether the leader trusts the relays, at times only after 100 ms. The trust returned in solve 6, as designed, but the next withheld batch ended it within about 30 ms, and 2 of 12 seeds missed that.
The test now looks at each message, and runs to the end of that solve. It fails if the distrust is a solve longer or shorter, if there is none, or if a fetch does not postpone the leader's deadline.
Of seeds 0:40, 31 still fails, as it did before: its leader proposes 2 ms after the test's clock jump.

## Lossy links
Seconds for 200 rounds, with 13 validators unless stated, and before the changes above. No seed failed.

| Case of `test_lossy_links` | Seeds | Result | Limit |
| --- | --- | --- | --- |
| A bare quorum, with retransmissions after 200 ms | 100:124 | 43.9 to 50.9 | 60 |
| ... after 80 ms, at 20 Mbit/s | 100:112 | 43.1 to 47.2 | 55 |
| Mixed faults, scaled | 100:106 | 46.5 to 47.1 in four, 52.4 and 58.5 | 60 |
| What signature checks add, with 4 validators | 100:106 | -0.4 to 3.8 | 4.4 |

The 58.5 s leave little margin, and were not traced.

## Ten paused validators
One real re-solve [took 5.7 s](where-the-time-goes.md) with the next ten of 31 leaders paused. **That remains untraced.** The timing model does not show it: six such solves in a row, each starting as the previous ten resumed, took 1.3 to 1.7 s, with no timeout doubled.
The model has no TCP, so it cannot show a link's timeout or a redial.
The same benchmark with 100 sites, on five cores of an overloaded machine, took 8.5 to 10.3 s for each of its six re-solves. None stood out, but that run says little about an idle machine, and its schedules were not checked.

A resumed relay's old bids [were in batches from before its pause](independent-check.md#the-relays-old-bids), which it cannot recall. They are rejected as `wrong_solve`, which is no violation. That was not run again.
