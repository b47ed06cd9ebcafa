# A sole denier escapes a buy-back from another's provisional plan

**Found by** the tester of [the fix for held deniers](bug-denier-pays-for-others-plans.md), a model, on real processes. That fix causes it.

**How it shows.** A plant had sold 1,000 kW for a day at 0.12. It failed while another agent was down, and bought back at 0.30 in that provisional plan. It then cut its own link until it was repaired, while the tariff moved. It paid no `denial`, against 5,248 before that fix.

**Cause.** A change from a plan that only others have denied stays free, even while its owner alone keeps it provisional.

**Still open.** The fix is kept, because the older bug charged honest sites thousands after two overlapping crashes, and this gain needs another site's denial at the moment of the outage.
Charging a sole denier [would bill two plants that restart in turn](../provisional-trades.md#changes-before-a-denial). That is reasoned, and was not built.

**Test.** `test_sole_denier_is_no_better_off_than_with_a_certificate_for_its_held_row` in `tests/market/test_provisional_trades.py`, an expected failure.
