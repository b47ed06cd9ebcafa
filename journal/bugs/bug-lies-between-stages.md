# Lies between the stages still pay within the cap, and against it

**Found by** `tests/attacks/test_staged_lies.py`, and by a test with real processes.

**Symptoms.**

1. A supplier that is cheapest while relaxed can raise its firm price to just within the band. With a cost of 0.25 and a rival at 0.28, asking 0.55 earned 6,504 for a day's 500 kW, against 394. Asking more starts a repair, and the rival with it.
2. A buyer that hides its demand from the relaxed stage gets scarce power at the cap, if switching sites sell more in that interval than it has hidden. The sellers between the cap and the scarce price then lose money.

**Cause.** A site that has been relaxed may change its cost, and the ledger cannot tell a commitment from a lie. One price serves buyers and sellers, so a cap that binds one side pays the other.

**Options.**

| Rule for voiding a cap | Supplier alone | Buyer alone |
| --- | --- | --- |
| Never | Capped | Gains in any district, even one without plant |
| Where every switching site buys | Voided its cap by buying back a few W | Gained as soon as one honest engine ran |
| Where added purchases pass all sales (chosen) | Capped | Gains only behind larger sales |

**A failed attempt at the first case.** A prototype started a repair once a price passed the relaxed one by an eighth plus 0.02, instead of by all of it plus 0.1. The markup of 0.30 then started the rival, and its test passed.
But three generated districts of 30 sites took 27.1 rounds for a warm solve instead of 19.9, and 47.7 instead of 23.0 for drift. A smaller markup still pays, and by reasoning a liar can add one in each solve,
since a published price widens the next solve's band. It was not kept.

**Still open.** Billing each switching site at the worse of the firm and the capped price would close the second case. It needs a new line in bills, statements and the checker, and a use for the surplus.

**Tests.** `test_markup_within_the_band_earns_nothing` and the last case of `test_buyer_that_hides_its_demand_from_the_relaxed_stage_pays_the_scarce_price` are expected to fail.
