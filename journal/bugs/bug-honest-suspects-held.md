# Honest sites' money was held for another meter's lie

**Found by** the project's own detection study (`tests/market/gain_study.py`).

**How it showed.** Within two hours, an honest site had money held in 51% of the trials with a false check meter, and in 89% with a thief that bids as it meters.

**Cause.** Without a matching shortfall, every site that was large enough in the latest interval was a suspect, and had the whole gap held.

**No rule can pick the thief.** Let a site with a flat load draw a third more while its meter and its bids stay as they were. Or let the check meter read that much too high. The feeder's readings are the same.
Only the grid's meter differs, and with 20 feeders by less than its noise. Whatever a rule holds from the thief, it holds from the honest site.

**Fix.** Hold no money that the case does not need.

- An open case freezes the collateral of the feeder's sites. So a suspect whose readings do not match the gap has nothing held while its deposit, less its debts, covers the gap.
- A match is a shortfall that explains half of the gap, or a fall in energy that explains two thirds while the other loads are steady.

The first fix went further. It [counted the collateral twice](bug-suspects-collateral-counted-twice.md), and [let a thief leave the suspects](bug-thief-dropped-from-suspects.md).

Today's figures are in [Performance](../../docs/performance.md#meters).

**Failed attempts.** These tried to choose among the suspects, on 700 lies of each kind in five days of 400 sites.

| Rule | Thief that bids as it meters is a suspect | Honest money held beside it | ... for a check meter |
| --- | --- | --- | --- |
| Before | 98.7% | 83% | 50% |
| Only a fall in energy that explains two thirds, if there is one | 75% | 78% | 50% |
| Only the sites whose shape fits the step, after six intervals | 98.6% | 70% | 45% |
| Nobody if the district's balance leans to the check meter | 97.7% | 82% | 48% |

**Cost.** A case has one more field.

**What remained.** Once an unmatched suspect's debts and the gap exceeded its deposit, the gap was held although the site might be honest. A hold was a bill line, so it became a debt and was called.

**Closed** by treating both twins alike. A case [blocks payouts](../final-run.md#the-switch) and bills nothing, so an honest suspect is never asked for money. The price is that [a theft is secured only by its site's deposit](bug-large-theft-unsecured.md).

**Tests.** `tests/market/test_honest_members.py`: `test_false_check_meter_asks_no_site_to_pay_although_its_gap_exceeds_their_deposits` and the tests around it.
`test_liar_whose_own_deviation_hides_its_shortfall_is_blocked` in `tests/market/test_reconciliation.py` checks the amount.
