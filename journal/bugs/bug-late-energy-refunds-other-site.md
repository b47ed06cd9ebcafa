# Late energy refunded a site that had not paid for it

- **Found by** the bills tester, a model.
- **Symptom.** Two sites exchanged their loads from one day to the next, and a backdated joiner's `correction` of 14.40 followed. One site kept a `feeder_loss` of +13.78, and the other ended at -13.68.
- **Cause.** Late energy returned through the current day's pools, by that day's weights.
- **Fix.** `late_refunds.py` adds a `feeder_loss` line without a market, which sums to zero but for rounding. It exchanges today's shares of the refund for those of the days that paid. The energy spans now keep the heat market's part of each weight: their totals would have given a site's heat a share of an electricity refund.
- **Test.** `test_join_that_names_a_final_day_refunds_the_neighbours_and_opens_no_case` now changes the neighbours' shares each day, and checks each site. The promise checker allows that line on a day with a `correction` if it sums to zero, and a site's recomputation leaves it out.
- **Cost and limits.** The spans take twice the space. A site cannot recompute the line, since others' late energy is private. Late energy counts evenly over its intervals.
- **A balance with a case.** All of its late energy went to the suspense account. The test for that, written by a model, showed a thief that paid 9.57 for 50.73, since a neighbour's backdated join had brought a day's refunds into its gap.
  The account now knows since when its gap is in doubt, and takes only the late energy that [was part of it](bug-exchange-signed-after-final-day.md). The rest returns to those who paid, and the thief pays 47.97. The remainder is the joiner's part of the steady error, which lasts until the ruling.
  Late energy that corrects an estimate stays in the account, since it may reveal a gap that nobody has paid for. A first version pooled that too, and moved 5.64 of a recorded ruling to the neighbours. A doubt that spans the upgrade still takes all of it, since its start is unknown. Test: `test_backdated_join_refunds_the_neighbours_while_its_feeder_has_a_case`.
- **Days from before the upgrade** had today's weights, since rules 4 kept none by market. Their totals are now split by each site's part of heat today, which is exact while that part is constant. Test: `test_backdated_join_refunds_by_the_weights_of_a_day_from_before_the_upgrade`.
- **A site that has left** got no refund, and now does. It is still not charged for negative late energy, since its collateral may have been returned. Test: `test_backdated_join_refunds_a_site_that_has_left`.
- **A joiner's draw stayed in the steady error** while a gap was in doubt, so the restitution lacked that much in each interval from the join to the ruling: 21.04 for 24.25.
  The run that first sees the joiner now deducts its mean late energy from the balance's baseline, weighted by the samples that the baseline had learned between the joiner's start and the doubt.
  The step test also accepts the old baseline, since that mean is an estimate. Test: `test_join_during_a_theft_removes_the_joiner_from_the_steady_error`, of whose 15 cases 12 failed.
  What remains is the difference between the joiner's mean and its last two hours, which no final day has kept. A draw before the join's stated time has the readings of the meters' errors.
