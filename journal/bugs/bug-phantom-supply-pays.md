# Phantom supply paid

**Found by** [a second adversary](../credit-and-clearing.md#a-second-adversary) of the credit rules, a model.

**How it showed.** In a real shortage of 50 kW, a shell offered 65 kW a day ahead and withdrew it an hour later. Its partner kept 2,000 kW at 0.2 instead of 5.
The pair gained 6,041 in four intervals, and the plant lost 6,645.

**Cause.** The shell bought back only its own 65 kW at the cap, but had set the price of everything.

**Fix.** `market/settlement/withdrawn_supply.py`. If a plan raises a price to a scarce one, every site whose row rose has helped to cause that. Withdrawn supply beyond 125% of
what the meter has shown pays its share of what the buyers saved. The suppliers that sold too cheaply receive it, and the lost rent goes to the members. Nothing is charged if the meter has shown that
supply by the interval's bill, if the price has fallen again, or if a store only moved its supply to another scarce interval.

| Gain | Before | Now | Now, if the shell defaults |
| --- | --- | --- | --- |
| Hospital and shell | 6,041 | -1,053 | -23 |
| Plant | -6,645 | 95 | -3,775 |

**Failed attempts.** With the metered range as the limit, 1% of the shell's connection was free, and it chooses that connection. With the compensation as a plain gain,
a default was split between the plant and the hospital, and the pair kept 2,271. Repricing the buyers' trades was not built: a plant with an outage could have a shell trigger it, and escape its buy-back.

**Cost.** Standby plant that fails before its first run, where it alone kept the price from being scarce, pays that damage. If the shell defaults, the suppliers give back their compensation
in proportion, since any of them may be its partner.

**What remains.** A buyer can understate its own need instead, which is [market power](bug-market-power.md). So can a shell keep its offer in another interval that stays scarce.

**A second case.** The credit tester, a model, had the partner report a brief outage, during which the shell withdrew. The price was then at its cap already, so nothing was charged, and the pair
gained 9,266. Charging every withdrawal at a scarce price would make an honest standby plant pay for another's outage. Comparing each plan with the interval's last one that was not scarce would
charge the shell. It was not built at first, since an honest standby plant that fails during another's outage has the same bids and readings, and any rule would charge it too.
The same holds for a shell whose partner [provokes a cut](bug-false-surplus-cuts-standby-plant.md).

**Closed** by that comparison. The final run judges each interval once, against its last plan that was not scarce. The honest plant is no obstacle after all: it already paid this charge if it failed before its first run, and a metered test run exempts it.
The tests are `test_phantom_supply_that_is_withdrawn_during_a_brief_outage_is_charged` and `test_phantom_supply_that_a_provoked_cut_removes_is_charged`.
An outage after the cut needed [a further rule](bug-false-surplus-cuts-standby-plant.md).

**Test.** `test_phantom_supply_gains_the_shell_and_its_partner_nothing` and `test_outage_of_metered_supply_pays_only_for_its_own_energy`.
