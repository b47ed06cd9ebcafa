# A follower counted its own wait for bids against the leader

**Found by** a model that ran the simulator's tests [with other seeds](../other-seeds.md).

**How it showed.** `test_bid_that_passes_by_mac_at_some_validators_splits_nothing` lost its honest leader with seed 2 and seven validators. No safety check failed, and the schedule was published.

**Cause.** A faulty relay's bid convinced the leader and one follower. For them half of the bids were in, so their windows ended early, and the leader proposed. The other followers rightly withheld their votes until their own windows would end, half a second later.
But executing the proposal had started the leader's timeout, so they complained after 0.3 s. Only a finalized block was excused for having come before the window's end.

**Fix.** The execution starts that timeout only if the follower's window allows a vote. Otherwise its vote does, or the time at which the block is due anyway.

**Cost.** A faulty leader that proposes a round without some bids, and then stalls, is replaced up to one window later. That is no later than if it had proposed nothing.

**Test.** The case `leader` of `test_bid_that_shortens_some_windows_does_not_replace_the_leader` in `tests/simulator/test_relay_attacks.py`. The opposite case [is open](bug-relay-shortens-followers-window.md).
