# A faulty relay can get an honest leader replaced while bids are late

**Open.** Found by a model that ran the simulator's tests [with other seeds](../other-seeds.md).

**How it showed.** `test_bid_that_passes_by_mac_at_some_validators_splits_nothing` lost its honest leader with seed 25 and four validators, in the first round, while the sites were connecting.

**Cause.** Each validator sets its window by when half of the bids have reached it. A faulty relay showed an early bid to the followers alone, by a MAC that failed at the leader.
Their half was in after 90 ms, and the leader's after 210 ms. So they complained after 575 ms, while the leader would have waited for about 660 ms.

**Effect.** One leader change for each such round, and a failure in that leader's reputation. No safety check failed, and the schedule had every honest site's bid.

**Options.** None was built.

| Option | Fails on |
| --- | --- |
| The leader awaits no acknowledgements of a batch that it cannot name | It saves 130 ms in that seed, but not the 0.5 s by which the windows can differ. |
| The leader sets its pace by unauthenticated bids too | One relay could forge everyone's bids, and close each round before the honest ones. |
| The leader shortens its window once `f + 1` followers have acknowledged the round | One honest complaint and `f` faulty ones end a term, and the faulty followers need not acknowledge. |
| Followers leave the `f` earliest relays out of a leader's deadline | With `f` others down, no half remains, so a stalling leader gets the longest window. |

**Test.** The case `followers` of `test_bid_that_shortens_some_windows_does_not_replace_the_leader` in `tests/simulator/test_relay_attacks.py`, which is expected to fail.
