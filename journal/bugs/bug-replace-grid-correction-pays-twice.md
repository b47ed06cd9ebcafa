# A correction in the interval of `replace-grid` paid both holders

**Found by** the bills tester, a model.

**How it showed.** The members drew 220 kWh, and the two holders were paid for 444 kWh.

**Cause.** The correction traded the interval in progress to the successor. Its meter did not count yet, so
that row was billed as scheduled, while the former holder's meter measured the same energy.

**Fix.** Before its first interval, a successor's energy is estimated at 0, so its deviation returns the trade.
`statement` uses the same rule.

**Limits.** If several corrections give that interval different prices, the difference stays with the
successor. If the former holder's meter never reports that interval, its energy is estimated at 0.

**Cost.** None.

**Test.** `test_correction_in_the_interval_of_a_replacement_pays_one_holder` in
`tests/membership/test_forced_costs.py`.
