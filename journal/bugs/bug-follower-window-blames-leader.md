# A follower's longer window blamed an honest leader

**Found by** a design review, by a model. It was never seen in a run.

**How it showed.** In a long solve at 40,000 sites, the leader's short window ends at 310 ms, while a follower that still has the full one counted a bid as omitted until 380 ms. With more than `f` such relays, the leader was charged for postponing bids. The gap exists at every size if the first bids come quickly.

**Cause.** Each validator sums its own excess waits, so they change to the short window in different rounds. `find_omitted_relays` used the follower's own window.

**Fix.** In a long solve, only a bid within two thirds of the short window counts as omitted.

**Cost.** From round 32 on, a faulty leader can postpone a bid that comes after that without a charge. It must still include it before that is censorship.

**Test.** `tests/validator/test_collection.py`, `test_bid_that_misses_the_leaders_short_window_is_not_omitted`.
