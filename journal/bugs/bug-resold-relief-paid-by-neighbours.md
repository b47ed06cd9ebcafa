# A site resold its attributed flow, and its neighbour paid for the relief

**Found by** running the attack tests with the default meter card, whose samples may be a second old.

**Symptom.** A site withheld its readings while its feeder's check meter read 30% high, and a partner sold the relief at 3.00. The pair gained 34, and the neighbour lost 43.

**Cause.** The site buys the flow that only it explains, and forfeits the price's premium as a missed row. But once its readings were back, a further correction traded its row down to its meter, at the same price.
The relief had been delivered by then, so the feeder's rent was negative, and all sites whose positions had gained by the price covered that. Exact meters had started no such correction.

**Fix.** `Redispatch` keeps each site's largest traded deviation. What later corrections trade back covers a feeder's deficit first, up to a missed row's premium. The grid's limit already had such a rule for untraded flows.

| Gain | Before | Now |
| --- | --- | --- |
| The pair, with samples of varying age and a lie of 70 s | 34 | -8 |
| Its neighbour | -43 | -1 |
| The pair, with prompt samples and a lie of 10 minutes | 23 | -7 |
| Its neighbour | -30 | 0 |

**Cost.** An honest site whose brief step has caused such a deficit pays it instead of its neighbours.

**Test.** `test_silent_site_gains_nothing_when_a_correction_trades_its_attributed_flow_back` in `tests/attacks/test_feeder_money.py`.

**Heat.** `Redispatch` at first recorded only electricity. It now records both markets, and `test_deviation_that_a_later_correction_trades_back_counts_as_resold` passes for each. The same attack on a heat feeder had been run with 11
combinations of cards and durations. Only two of them had further corrections, and in those the pair lost 1 and 3, so no run had shown a gain from the omission.
