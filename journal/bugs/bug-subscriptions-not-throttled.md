# Subscriptions were not throttled

**Found by** the tester of guards and access rules, a model.

**How it showed.** 864 observer subscriptions of 36 sites took 62 to 68% of each validator's CPU time during a solve.

**Cause.** Only received frames were charged. Each block's updates were built, encrypted and written on the round's critical path, at nobody's cost.

**Fix.** A bidding key gets its site's update at once, and so does anyone's receipt or handover. Every other update waits in the clients' fair queue. A connection with 16 waiting updates is suspended, so that blocks cost nothing for it, and it resumes with the latest header. An observer reads the heights that it has missed.

A first version gave each bidding key two free updates per block, of any kind. The members then still took 39%.

**Cost.** An observer's update follows the sites' updates, and can skip heights on an overloaded validator.

**Test.** `test_updates_beyond_those_for_bids_take_a_tenth_of_a_solve` in `tests/validator/test_client_links.py`. With the tester's script the members take 26% of the CPU time. The tenth is of wall time, of which a validator in that small district uses about half.
