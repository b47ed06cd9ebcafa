# Late energy refunded a site that had not paid for it

- **Found by** the bills tester, a model.
- **Symptom.** Two sites exchanged their loads from one day to the next, and a backdated joiner's `correction` of 14.40 followed. One site kept a `feeder_loss` of +13.78, and the other ended at -13.68.
- **Cause.** Late energy returned through the current day's pools, by that day's weights.
- **Fix.** `late_refunds.py` adds a `feeder_loss` line without a market, which sums to zero but for rounding. It exchanges today's shares of the refund for those of the days that paid. The energy spans now keep the heat market's part of each weight: their totals would have given a site's heat a share of an electricity refund.
- **Test.** `test_join_that_names_a_final_day_refunds_the_neighbours_and_opens_no_case` now changes the neighbours' shares each day, and checks each site. The promise checker allows that line on a day with a `correction` if it sums to zero, and a site's recomputation leaves it out.
- **Cost and limits.** The spans take twice the space. A site cannot recompute the line, since others' late energy is private. Late energy counts evenly over its intervals, which is still wrong for an uneven load: a site that had left got 14.82 of its 36.62 back. Expected failure: `test_late_energy_of_the_second_day_refunds_no_site_that_drew_only_in_the_first`.
- **A balance with a case.** All of its late energy went to the suspense account. The test for that, written by a model, showed a thief that paid 9.57 for 50.73, since a neighbour's backdated join had brought a day's refunds into its gap.
  The account now knows since when its gap is in doubt. It takes the late energy that the meter's connection could carry in that time and in the intervals of the balance's restitutions. Only the rest is sure to have flowed at other times, and returns to those who paid. That thief pays 43.17.
  A first version counted the energy evenly over its intervals, and the thief paid 47.97. With a random load that lay within the doubt, that and the attempt below refunded a neighbour up to 25.03 that it had never paid. Test: `test_late_energy_refunds_the_pool_no_more_than_it_has_paid_while_a_gap_is_in_doubt`.
  The bound helps little if the connection is large or the doubt is long. The account then takes all of it, as before, and a thief can gain more than its theft has cost. A joiner that exceeds its connection breaks the bound, at the liable site's cost.
  Late energy that corrects an estimate stays in the account, since it may reveal a gap that nobody has paid for. A first version pooled that too, and moved 5.64 of a recorded ruling to the neighbours. A doubt that spans the upgrade still takes all of it, since its start is unknown. Test: `test_backdated_join_refunds_the_neighbours_while_its_feeder_has_a_case`.
- **Days from before the upgrade** had today's weights, since rules 4 kept none by market. Their totals are now split by each site's part of heat today, which is exact while that part is constant. Test: `test_backdated_join_refunds_by_the_weights_of_a_day_from_before_the_upgrade`.
- **A site that has left** got no refund, and now does. It is still not charged for negative late energy, since its collateral may have been returned. With an uneven load it can get too much or too little, as any other site can. Test: `test_backdated_join_refunds_a_site_that_has_left`.
- **Still open.** A joiner's unmetered draw stays in its balance's steady error while a gap is in doubt, so the restitution lacks that much in each interval from the join to the ruling: 21.04 for 24.25 in the expected failure `test_join_during_a_theft_removes_the_joiner_from_the_steady_error`.
- **Reverted attempt.** The run that first saw the joiner deducted its mean late energy from the balance's baseline, weighted by the samples between the joiner's start and the doubt. That was exact for a constant load, but the baseline has learned only the last two hours.
  With random loads, a liable site paid 206.19 for 188.39 where the joiner had drawn only during the doubt. Where it had supplied until hours before the theft, the thief paid 23.39 for 24.25. So the error was as large as the bug's, in cases that had been right.
  `test_backdated_joiners_supply_before_a_doubt_lowers_no_restitution` and the test of the pool above fail with the attempt. A fix has to [date the late energy](bug-exchange-signed-after-final-day.md).
