# Credit, price caps and default

## Problem
The attack table showed that no flagged attacker gained, but it assumed that every loser pays. Nothing recorded a payment. With that
assumption dropped, release 0.1.0 had six faults:

| Observed | Cause |
| --- | --- |
| Two sites without equipment gained 4.4 million in 90 s, with no flag | One bid 120 per kWh and the other offered at 100. Both withdrew, and the loser walked away. |
| One short interval cost a hospital 60,002 instead of 100 | Bills used the shadow price, up to 256 |
| The deposit was only a line on a bill | No periods, payments or defaults |
| The grid connection kept 1,838 of congestion rent in a day | It was paid the district's price for the utility's energy |
| A liar that signed one solve request failed solves for free | The rule for defaulters trusted that request |
| A hospital paid 100 times the usual once the schedule had run out | The last interval's price applied for ever |

## What others do
Power markets cap prices (4 per kWh in Europe's day-ahead market), and Australia and Texas lower the cap after sustained
scarcity. Australia bills a suspended market at past prices for the time of day. Pools size collateral by the energy that a member can
take before a default is known, pay creditors short when a debtor fails, and then spread the loss. Clearing houses use the defaulter's
margin first, and may cut the gains of the other side before they charge everyone.

## Credit
| Option | Result |
| --- | --- |
| Margin for the worst case: cap times 24 hours, 96 per kW | Not built. The base collateral would cover 1% of a connection, and standby plant could never run for the first time. |
| A standing declaration of the excess | Not built. The agent would declare its whole connection, and so would an attacker. The flag in the bid declares the same, and programs written for 0.1.0 already set it. |
| **Collateral less undelivered losses covers the excess** | A shell gets one round trip. Its loss then removes its excess, and its metered range is 0. |

So credit limits how often an attack can run, not its first blow. A shell can also buy a metered range by drawing for one interval,
and no limit may cut that range. The guarantee therefore has to come from the waterfall.

Losses on *delivered* energy do not reduce credit. Otherwise every buyer would lose its excess after a shortage that did not come. An energy
centre with a real outage does lose its excess: in a 6-site district its credit fell from 3,626 to 273. On a district's first day that kept a repaired plant below its
rating, with a cost gap of 0.27%. An older plant that had run at part load, or a standby generator behind a load with losses, had the same
limit. So losses limit the supply only of a site whose meter has shown no equipment for a day. Exempting every site would let a shell sell ahead and
withdraw for ever. Counting earnings as collateral fails early in a period.

One loss was an artefact. When a shortage raised the price of energy that the grid connection had sold earlier, the rent that it *could* have earned was
shared out as the members' loss. Two hours took an honest plant's credit from 1,000 to -1,420 although it delivered every row. That share is now at least 0.

The earlier rules had four ranges, suspects, accomplices and defaulters. They held honest sites at rows that those could not follow, and one
signed request defeated them. `credit` had 763 lines, and has under 500 with the meter cases that moved in. What is lost: attackers that together
withdraw supply or raise their draw *within* their metered ranges can fail a solve that would balance at their last rows. They are named, and pay. [Who may fail a solve](infeasible-solves.md) has the later rule.

The retry first required that the excesses could cover the whole imbalance. Forty of 100 sites at their maximum draw then failed 10 of 13
solves without one flag: the supply that they had withdrawn was larger than their excess, so no retry ever made them break a limit. Any excess now suffices.

## The waterfall
These variants were reasoned through, each against the attack that breaks it. Only the last was built.

| Second step | Breaks on |
| --- | --- |
| Cut all gains of the billing period in proportion | Honest gains from other events dilute the partner's share |
| Cut the gains of the same *plan* | The plan in which the price falls back also has gains for honest sellers, who lost as much when it rose |
| Cut the gains of the same *interval* in proportion | A real supplier keeps most of its windfall when a shell bids up the newest interval, because the grid and others share the cut |
| Scale all results of the interval by the share that was paid | A tiny shell cancels a large member's real loss |
| Net a site's losses against its gains | A second shell passes the loss on, and ends at 0 with nothing to unwind |
| **Each gainer gives back up to the whole unpaid loss, and the surplus refunds overpaying buyers. Losses are gross, and unwinding repeats.** | A partner keeps its share of what *honest* sites lost on undelivered trades in those intervals |

The surplus goes only to buyers. If it also refunded sellers, a supplier could withhold its plant and have a shell's default repay its buy-back.

A matrix of debtors by gainers would take 13 GB at 40,000 sites. The 16 largest losers of a period have a vector each, and the rest share one.

### A wrong guess: that a phantom bid must be withdrawn
A shell that *keeps* its position makes no trading loss. The interval's last price is its own, so its deviation is refunded at that price, and it
pays only the adder while its partner sells at the cap. Nothing defaults, and nothing is unwound. A row that is mostly missed is therefore
settled at the usual price, and that charge counts as an undelivered loss. The first version still let the pair gain 69 on a collateral of 4,000:
the charge went to the balancing account, the partner received a third of it, and the unwind did not count that as a gain.

The shell could still send its readings late. Its row was then estimated, so it was never missed, and the correction refunded the full price.
A correction, and a gap in the sites' favour, now forfeit the premium too, and the premium on energy that no meter confirms counts as an
undelivered loss. That left a gain of 3,573 at first: the unwind charged the grid connection for a sale at the cap, although its deviation had bought the
same energy back, and that diluted the partner's share. With deviations counted, the pair loses 1,188.

Missed *draw* used to be excused within the metered range, for factories that stop. That would let a shell with a bought range hold prices
up for ever. It now counts, and costs an honest factory only its excess.

### Real buyers that default
Forty of 100 real sites that bid up prices and defaulted still gained. Replaying the recorded intervals showed why: 12%, 41% and 51% of what they left
unpaid was a loss on energy that they drew, which fell on everyone. The guess that honest losers diluted the unwind was wrong, since those had lost about 20.

| Rule, each added to the last | `shell_trade` | `shell_ahead` | `shell_hold` |
| --- | --- | --- | --- |
| Only undelivered losses are unwound | +38,245 | +13,544 | +33,140 |
| A site that overbid by 1/8 has its whole loss unwound | +35,142 | -772 | +16,479 |
| A gain counts up to 4 times the interval's loss, and the cap of one loss applies to the sum | +20,938 | -9,012 | -10,666 |
| One record per interval, instead of one for the last price and one for the reference | -3,832 | -9,439 | -9,484 |
| The rules below, in a new run | -5,994 | -16,173 | -13,400 |

Unwinding every buyer's premium was rejected without being built: one honest bankruptcy would reprice a real shortage. Summing gains by day or by period
is simpler, but unrelated gains then dilute the partner's share.

A four-site district then showed two more gains, for a hospital that bids 2,400 kW and draws 2,000 kW, with a flexible store as its partner:

| Gain | Cause | Rule |
| --- | --- | --- |
| 37,375 by round trips and a default | Delivered energy excused any loss up to the highest price, although it had been bought at 0.2 | It counts as traded at the interval's first price |
| 4,652 by holding the row | Over half was delivered, so the rest was refunded at the cap. The grid connection paid 3,831 to buy it back. | A row is missed from 1/8, and its premium first covers the connection's negative rent |

That pair then lost 840 and 2,605. With the plant as the partner, holding still gained 151, which was put down to the estimate of the balancing account's shares.

### A second adversary
That guess was wrong. The same district, with every partner and every mode:

| Coalition | Gain | Cause | Rule | Now |
| --- | --- | --- | --- | --- |
| Hospital and plant, `shell_hold` and `shell_ahead` | 151 and 2,573 | The hospital's share of the rent that its own bid caused hid that it had overbid | Overbidding is measured without that share. The threshold of 1/8 became a factor of 8, so it has no edge. | -1,319 and -183 |
| Hospital and store, with a phantom of 10% | 1,158; the grid connection lost 3,942 | Under 1/8 of a row was refunded at the cap | No threshold, as in two-price imbalance settlement | -932; it loses 101 |
| Hospital and a shell of 90 kW, in a *real* shortage with five plants | 1,295 on a collateral of 90 | Each plant gave back the whole default, and the surplus refunded the hospital | A surplus refunds only a price that later fell | -51 |

The last gain has no cure that pays the surplus to anybody. If the gainers keep it, a seller profits from a phantom shortage. If the buyers get it, a buyer
profits from a real one, and the ledger cannot tell which it was while the price stays high. So it stays in a default fund. The cost is that honest buyers get no refund
when a phantom is held until delivery, which its site can do for about three intervals before it loses its excess.

Unwinding the whole loss of every site was considered again. Honest buyers lose whenever a price falls, so they would fill the 16 tracked unwinds and dilute the pool.

These attempts gained nothing: the grid connection or the hospital as a shell's partner, a shell that really draws its bid, a shell whose false meter shows it, and failing solves.
All three members together take 100 to 130 from the grid connection, of a loss of 14,000 to 77,000, whether they pay or default.

One attempt gains, and no rule was found for it. A shell offers 115 kW a day ahead in a real shortage of 50 kW, so its partner buys 2,150 kW at 0.2 instead of 5. The shell
withdraws and pays its 1,104, and the pair gains 12,091 in ten intervals, from the plant. It is the mirror image of a supplier that withholds, and an honest
plant that fails has the same entries. It is bounded by the partner's own scarcity premium.

### Withheld readings
A correction has the mean price of the silent time. A site that drew 1,400 kW through one interval at 4, and stayed silent for six, saved 777, which its
neighbours paid as feeder losses, with no flag. The highest price instead of the mean would miss a site that shifts its energy, whose correction is 0.
Charging the check meter's gap at once would charge a long spike twice. So the premium is recorded, and is charged only as far as the feeder's account
still lacks it after the corrections. The same site now pays 40 more than with its readings.

That rule needed a check meter and an unusual price, so it missed a site without a feeder, and a spike in the tariff itself. The record is now the whole value of the gap, and the
district's balance serves the sites without a feeder. Billing a silent site at the edge of its range would need no witness, but a feeder's network outage in a spike would then
double its honest sites' bills. What remains is within the tolerance, or in heat without a feeder, where a false meter is not found either.

### Money held from honest sites
[Suspects](meter-reconciliation.md#the-suspects-of-a-false-check-meter) have no flag, no limit, and at most their base collateral held until the ruling. A site with a broken meter had no such bound, and had 1,351 held for a neighbour's
theft, against a collateral of 200. It now has a suspect's bound once the gap has other suspects.

## Payments
| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who records | Over a third of the validator owners, in batches | A quorum: 21 signatures for a fact that one honest witness establishes. A treasurer: a central operator. |
| When an invoice defaults | When a record that is complete past the grace period lacks it | At the due date: late bookkeeping would default honest members, and simulations would need a bank |
| Collateral | One deposit per site, of which a part must stay | A separate account billed by `DEPOSIT` lines: billed is not collected |
| The first collateral | Attested by the genesis or the approval | Collected by the first invoice: a new district would have no excess for two months |
| Batch identity | An explicit number | The next free number: the owners who sign after it took effect would record it twice |

A site draws on during the payment term, so from its first invoice its collateral covers 45 days. That left 75 days on the base collateral to a member that
never paid, or that grew after a small first invoice.

| Option | Result |
| --- | --- |
| An opening collateral of 45 days at the connection | About 200 per kW instead of 1, mostly for power that is never drawn |
| No payment term for a site without that collateral | 45 days, with the grace period |
| Call the uncovered debt twice a period | One period only if payments are recorded at once. Daily records made a 4-day period's bound 6 days. |
| **Call it three times a period** | One period, with a sixth of it left for the records |

The cost is that a member with only its base collateral pays in instalments in its first months, and cannot wait for its invoice. A shell could at first
cover its partner's debt with a trading gain, so gains from a site that has missed a call do not count. The partner is flagged one call later than the shell.

## The cap
A cap that falls while an interval is still traded lets a site sell at 4 and buy back at 1. So the first scarce price fixes an interval's cap,
and the budget counts intervals, including planned ones. A cumulative price threshold over settled intervals, as in Australia, would act a day
too late here, because buyers trade 24 hours ahead. The price of that choice is that a phantom shortage can use up the week's 16 intervals.

## Rent
The ledger cannot infer the tariff from bids, since a connection at its limit answers every price alike. The connection declares it. Refunding
the rent in the same interval would give each buyer the tariff as its effective price, and a reason to overstate its demand, so it is paid
out over about a day. A feeder's rent can enter the same account.

A false tariff keeps the rent: 900 of 900 in the tested two hours. A holder that declares and bids a cost of 0.48 against the plant's 0.5 gets 840 with entries that are
consistent, so no rule on the ledger can close this. Disbelieving a tariff at which the connection sells anyway would only make the holder bid consistently. Any tariff
above the scarcity cap used to keep the full cap for everybody; now the cap falls to the declared tariff. Without any exemption, an honest holder would import at a loss.

## Failed solves
Telling a faked outage from a real one is impossible at the time. It is also unnecessary: a real outage that still balances pays scarcity
prices, so one that fails the solve should not be cheaper. Both pay the missing energy at the cap, once per roll. Real demand never pays, because its
meter confirms its bid and it withdraws nothing.

## Results
| Case | 0.1.0 | Now |
| --- | --- | --- |
| Two shells of 8 MW beside 40 sites | Gain 4.4 million | Lose 6,216, of a collateral of 8,000 |
| An indispensable supplier asks 200 for a day | Buyers pay 12.1 million more | 26,767 more |
| A hospital's one short interval, at a tariff of 0.2 | 64,500 | 2,688 |
| A congested grid connection, whose tariff bills 600 | Receives 1,500 | 600 |
| Intervals without a plan, after one at 20 | 20 per kWh | 0.2 |

On a busy machine, at 400 and 20,000 sites, trading a plan takes about 8 and 130 ms, and billing an interval 5 and 320 ms. Trading took 2 ms at 400 sites
before it assessed every open position.
