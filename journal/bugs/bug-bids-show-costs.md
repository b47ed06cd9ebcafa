# A validator's operator derives costs from the bids (open)

**Found by:** the project's own records; see [privacy](../privacy.md) for the measurements.

**Cause:** A bid x is the site's best answer to the price p, the reference z and the step d, all of which validators
compute. Where no bound binds, the site's marginal cost at x is therefore exactly p - (z - x) / d.

**Why no fix is possible while validators read the bids:** The requirements have them reject at commit each value that is out
of bounds, replayed or inconsistent with that site's meter history, so each reads each site's vector. The convexity
check needs all bids of a solve to fit one convex cost. So whatever the site does, the operator learns the marginal cost
that it plans with, at every power that it bids. That cost can differ from the true one only by making the schedule
optimal for the wrong cost. With 5% on all costs the measured gap was up to 0.63%, against a target of 0.1%.

**What stays hidden:** The devices and their states, except as far as the net power shows them; any cost that is never
marginal; and the last 5% of curtailment and comfort costs, by the mask. A tariff cannot be hidden even from members,
since the published prices give over half of it.

**Not attempted:** Secure aggregation, with proofs of range and convexity for 80,000 vectors of 192 values per solve,
would keep both demands. It is another protocol, and was neither built nor measured.

**Test:** `tests/privacy/test_site_traffic.py`, `test_bids_reveal_the_masked_cost_and_the_same_one_after_a_restart`. It is a
[limit of the design](../../docs/limits.md#validators-can-infer-marginal-costs).
