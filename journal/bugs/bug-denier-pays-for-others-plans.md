# A held denier paid for its changes in plans that only others denied

**Found by** the tester that checked its record of clients' requests, a model.

**Symptom.** While a plant's agent was down, a buyer bought 12,000 kWh at 0.30 in a provisional plan. Then its own agent crashed, and it was held at that row in a plan with a price of 0.40.
Both returned, and 0.116 was certified. The buyer paid a `denial` line of 3,408 on energy that cost about 1,400.

**Cause.** A denier's change was its row less that of the last *final* trade. That left out others' plans only if they came after its own. The surcharges of an interval that begins, and of the deadline, had the same base.

**Fix.** A provisional trade records each site's *denied* change. The rest is *inherited*, and a denier may keep it or take it back for free. Only a step beyond that range counts, in all three surcharges.
The buyer now pays 0 on real processes. [The options](../provisional-trades.md#changes-before-a-denial) have the reasons.

**Cost.** The state keeps a pair of powers for each denier and provisional interval, as before, and an interval's frozen denials have one more. A trade that is provisional during the upgrade counts as denied in full.
A site that falls silent after another's denial keeps the benefit of that denial, as one that goes on bidding does.

**Tests.** In `tests/market/test_provisional_trades.py`, over random chains of plans and deniers: `test_denier_that_is_held_or_takes_back_its_change_in_others_plans_pays_nothing`,
`test_site_pays_what_certificates_for_its_denied_changes_would_have_cost` and `test_sites_that_deny_in_turn_pay_at_least_as_much_as_with_all_certificates`. The last one also held before.
