# Late energy refunded a site that had not paid for it

- **Found by** the bills tester, a model.
- **Symptom.** Two sites exchanged their loads from one day to the next, and a backdated joiner's `correction` of 14.40 followed. One site kept a `feeder_loss` of +13.78, and the other ended at -13.68.
- **Cause.** Late energy returned through the current day's pools, by that day's weights.
- **Fix.** `late_refunds.py` adds a `feeder_loss` line without a market, which sums to zero but for rounding. It exchanges today's shares of the refund for those of the days that paid. The energy spans now keep the heat market's part of each weight: their totals would have given a site's heat a share of an electricity refund.
- **Test.** `test_join_that_names_a_final_day_refunds_the_neighbours_and_opens_no_case` now changes the neighbours' shares each day, and checks each site. The promise checker allows that line on a day with a `correction` if it sums to zero, and a site's recomputation leaves it out.
- **Cost and limits.** The spans take twice the space. A site cannot recompute the line, since others' late energy is private. Late energy counts evenly over its intervals. Today's weights still apply to days that rules 4 made final, and to a balance with a case. A site that has left gets no refund.
