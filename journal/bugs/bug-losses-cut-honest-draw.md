# A site's trading losses cut its real draw, and lower the price

**Found by** the comparison with the central solver, once its driver stopped resetting credit.

**How it showed.** In 3 of 100 random districts, a standby plant that had not shown mainly supply got a large load of its own. Its losses on earlier trades had used up all or most of its credit, so its row was cut, in one to 15 kW of a connection of 1,507.
Six of 1,200 solves missed the bounds. In the worst, the price was 0.16 instead of 3.00, and the cost was 22% off. The rows were marked as cut, so the site would pay no fee.
The seeds 61108, 61232 and 61348, with at most 40 sites, show the same. In the last, the cut plan is cheaper than the optimum.

**Cause.** Draw beyond the metered range needs credit. A retry widens only a range that raises the price or fails the solve.

**Attempt.** With every equipped site's draw exempt from its losses, as its supply is, none of the three districts had a cut in the solve that first missed. The tests of the attacks' gains passed, and three tests of the credit rule failed.
It was not kept: every new site counts as equipped, and one that has lost all its collateral could then go on buying what its meter has never shown, at the other members' risk.

Exempting only the sites whose meter has not shown mainly draw made all 12 solves of seed 7020 meet the bounds. But that exempts every idle new site, so one without credit could bid a draw of 1,000 instead of 10 kW
(`test_new_plant_without_credit_keeps_its_supply_but_not_its_draw`). It would also leave a consumer's new load cut.

Counting only settled losses also made the test pass, since that plant's loss of 2,217, against a collateral of 1,507, was on an outage's open trades. But a shell with a collateral of 4,000 that bids up prices for its
partner then lost 157,000 instead of 80,000, all at the members' risk. A position does not record whether its loss came from a sale or a purchase.

**Fix.** Losses have a direction. Recording each position's purchases and sales apart would add 16 bytes per site and interval, or 61 MB at 40,000 sites. One number per site suffices: what a plan adds to the losses,
less the most that its resold purchases can have lost, came from buying back supply. That part does not limit the draw, and any fall of the losses reduces it first. Bounding the buy-backs instead would have let a lossless
round trip at a high price excuse a purchase.

That fixed the seeds 7020, 61108, 61232 and 140036, but not 140064. There a CHP failed twice. Its site bought its own load at the cap, and lost 742 against a collateral of 385 when it sold that back after the repair.
So losses now also leave an excess of draw up to the largest supply that the meter has shown. This replaces the exemption of all draw for a site that had shown more supply than draw.

**Set-points.** The agent planned its devices within the range, so it shed flexible load for it, and the meter then never showed the need. It now plans the cut intervals again without the range, at the published prices.
In the test, a new line of 800 kW runs at once, without a fee, and has its row two rolls later.

**What remains.** A site that has lost its collateral on purchases has its bids limited, since a real need then has the bids of a phantom one. It can restore its credit with more collateral.

**Tests.** `test_losses_do_not_cut_a_real_draw` in `tests/oracle/test_differential.py`, `test_losses_have_a_direction` in `tests/market/test_credit.py`, and `test_agent_serves_a_load_beyond_its_range_if_that_is_worth_the_price`.
