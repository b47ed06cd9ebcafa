# Provisional plans move no money

## Problem
A plan without a certificate traded like any other. With 5 to 20% of the agents restarting, 17 to 38% of the solves
had a price over 5% off, and each of them traded a whole day at it. To make that rarer, a solve waited for a lost
supplier, failed and retried for it, and repeated after 20 s. That repeat took the provisional prices as the silent
site's marginal values, and so certified them.

## Design
1. A position has the binding rows and their trades at the provisional prices, and beside them the position without
   that trade. The next plan starts from the latter. An interval that begins needs no step at all, and drift,
   corrections and bills read positions as before. The second copy exists only while a plan is provisional.
2. Taking a trade back also restores the price's extremes, the rent, and the week's intervals with the full cap. The
   test is a property: after a certified plan, the positions equal those of a run without the provisional plans.
3. A site that has made a plan provisional makes the next one provisional too, until it bids.
4. After 8 intervals without a certificate a plan trades finally, and a silent site no longer counts.

### Why trades cannot wait for ever
| Option | Result |
| --- | --- |
| Wait for a certificate without a limit | A shell denies it for a day, at no cost. Nobody has then bought ahead, so one faked outage of its partner prices the day's whole volume. |
| If none comes, each provisional plan's trade stands at its own prices | The denier chooses between two sets of prices after it has seen both. |
| **The plan at the limit trades finally** | The prices are the same with and without its certificate. At most 8 of 96 intervals are not bought ahead. |

These are reasoned. Two hours is a guess between a restart and a day; no run has tuned it.

### What a silent site's marginal values are
Carrying the last certified prices by zone would let a later plan be certified without the denier once the prices
have returned. It needs a mapping between two solves' zones, and a dead supplier's prices rarely return. The list of
deniers is published anyway, so rule 3 needs no further state. A later change [keeps those prices by site](waiting-for-sites.md#silent-sites).

A silent site used to count only if it had bid in the last solve. So the second solve of one restart was certified
at any price. It now counts for the same 8 intervals.

### Stale bids
The retry for a lost supplier also dropped its last bid. Without it, a dead site would keep a row from the middle of
a search, which its equipment never learns. So a bid that denies the certificate is discarded within the solve, if
there is time.

### Deniers
A denier's change trades at the worse of two prices; `final-run.md` has the options. The tests compare it with the same
plans as if certified. A plant with a 40 s outage that delays its bids escapes a buy-back of 18,046, and pays that as
its surcharge.

- The surcharge is summed over a plan's intervals before it is limited to 0, since a denial cannot choose among them.
  By interval, an honest store would pay for the noise in each price.
- It was first charged whenever a plan replaced a provisional one. Provisional prices of 0.2, 5 and 0.2 before a certified
  0.6 then cost an honest slow seller 5,032 instead of 974. A model that wrote the checker of the promises found that. The
  gains are now summed with their signs until trades are final.
- An interval's first trade has none. Otherwise a slow site in a district's first solve would pay on its whole day.
- The surcharge first went to the balancing pool, which returned 31% of it to that plant. The other members now get it.
- Failing the certificate's tests does not make a denier. When slow rounds end a search, that is the grid connection,
  whatever it does.

Two cases have no surcharge that matters. A site that is silent, or whose stale bid is discarded, has no change. And a
site that answers just within each round's window looks punctual. Either can postpone its own trade, but it can do that
with a certificate too, by bidding its last row.

### Which plans of a chain count
| Option | Result |
| --- | --- |
| Every plan from the site's first denial on | It pays for changes at prices that others have kept unproved. A denier of 4 kW for a day, whose row is 400 kW in another's plan, pays 7,152 instead of 24. |
| Only its last denied row, at that plan's price less the certified one | A second denial erases the first. A plant buys back at a scarce price, denies one more plan in which it has its old row again, and pays nothing. This is reasoned, and was not built. |
| **Every plan that it has denied, as if just those had been certified** | Chosen. The state keeps each denier's last denied change and its gain by interval, and each later plan reprices that change. |

The test is a property over chains with random deniers: a site's cost is the greater of two runs without deniers, one
with certificates for its changes in its plans and one without. Each repricing rounds down by less than a micro for each interval and market.

That work found a second error. After two hours, intervals reach their deadlines one by one, and each made the gains of
all others due, at an unproved price. A gain is now due only once its own interval's trade is final or stands.

The ledger cannot tell whether a plan with two deniers would have been certified without one of them, so it counts for
both. A site can therefore offset an earlier gain by also denying another's plan, down to a surcharge of 0. The first
option counted such a plan too.

### Changes before a denial
A certificate for a denied plan would also have made final what the site had traded in others' plans before it. So [a held site paid for that](bugs/bug-denier-pays-for-others-plans.md). The first row is measured, and the next two are reasoned.

| What counts in a denied plan | Result |
| --- | --- |
| The whole change since the last final trade | A held buyer pays 3,408 on energy of 1,400. |
| That, but only if the site is the plan's sole denier | Two plants restart in turn. The second has covered for the first, and is held at that output once the first is back. Its stuck row lowers the price, and it pays for a day's sales at that price. |
| The step from the last row | A slow site that only takes back its change in another's plan pays for that, although a certificate would have left it no trade. A partner's plan can also reset a row, so that a later step offsets a gain. |
| **The step, except where it takes back a change in others' plans** | Chosen. |

A sole denier that is held at a buy-back from another's plan now pays less than with a certificate for that same row. It does not need the denial for that: the earlier trade is provisional, so a certified bid of its last final row takes it back for nothing.
Likewise a certified bid of its held row gets the price that stands. Going silent before the first plan was always free.

The attackers' gains hardly change. These are from `benchmarks.attacks` at 100 sites with `--history-intervals 9`, for the energy centre and for groups of 10 and 40:

| Mode | The whole change | Chosen |
| --- | --- | --- |
| `replay` | -591 / -597 / -484 | -591 / -590 / -482 |
| `join_closing` | -1,143 / -600 / -453 | -1,143 / -591 / -448 |
| `join_in_turn` | -25,011 / -20,332 / -1,472 | -25,011 / -20,332 / -1,448 |
| `force_grace` | +2 / -5 / -2 | +2 / -5 / -2 |

## Results
**Live agents.** 20 sites and 4 validators ran as processes for seven minutes, on four cores of a loaded machine. The
script had three forecast changes, a CHP's outage and repair, and three load steps. No day ends in that time, so the
trades of all 96 intervals were recomputed from the published schedules, by each version's rules. A site's difference
is against that version's healthy run, with its last rows valued at that run's prices. It omits deviations, pools and
the shares of surcharges. The day's traded value is 13,400. The runs precede the last changes of the search's constants.

| Fault | Release 0.3.0: sum over the sites | Worst site, of its traded value | Now: sum | Worst site | Provisional plans |
| --- | --- | --- | --- | --- | --- |
| A tenth of the agents are down, each for 2 to 20 s | 929 | 29% | 24 | 0.7% | 18 of 56 |
| The same, again | 78 | 4.1% | 9 | 0.2% | 20 of 46 |
| A fifth are down | 981 | 18% | 578 | 25% | 26 of 44 |
| Half have 60 to 300 ms and 1% loss, and five of them stall for up to 6 s | 9 | 0.8% | 12 | 0.2% | 1 of 22 |

The third row is a miss. No plan was certified for almost four minutes. One honest denier then paid 277, mostly for changes
that it made at wrong prices in plans that *others* had denied, since a site then counted for all plans after its first
denial. It now counts [only for those that it has denied](#which-plans-of-a-chain-count), and the run has not been repeated. Another site
paid 350 more without any surcharge, which was not traced. Charging each replacement by itself would have cost 951 instead of 308.

That fault was later repeated in process, with final bills, six seeds, the outage and the load steps, but without the forecast changes. The sums over the sites were 50, 51, 105, 140, 151 and 480.
The 350 did not recur: apart from surcharges, the worst site of a run differed by at most 80 in its trades. In the run with 480, the energy centre paid a surcharge of 162 as a denier.

**Attacks**, at 100 sites, for the energy centre alone and for groups of 10 and 40. All other gains are within 20 of those of
release 0.3.0, or negative.

| Mode | Release 0.3.0 | Without a surcharge at the deadline | Now |
| --- | --- | --- | --- |
| `replay`, which bids once in each solve | -41,875 / -1,547 / -3,347 | +211 / +169 / +226 | -203 / -193 / +19 |
| `join_closing` | +512 / +427 / +812 | +212 / +813 / +904 | -234 / +648 / +795 |

Discarding a stale bid spares an honest site a ruinous row, and so it spares this attacker too. A group of ten that joins late
gains more than before. Its held rows are a bid that it could also sign, with a certificate.

## What was deleted
The wait for an absent supplier within a solve, the retry of a balanced solve and its test for changed prices, the
repeat's delay of 20 s, and the module that decided when a grid connection's offer may replace its bid.

The retry of an *infeasible* solve stays. No money rule helps there, since nothing is published, and the district
would be told of a shortage that a restarting agent ends seconds later.

## What failed
| First version | Result | Now |
| --- | --- | --- |
| Only wide sites count without a bid | A stalling plant with 6.5% of the bounds left certified prices of 1.0 and 0.2, instead of 0.4. | So does any site with a room of `4 R`, if a price moves by an eighth of its scale. |
| A grid connection's offer certifies at once | A slow agent was never heard, and its rescheduling cost was missing from the price. | The first plan at the offer is provisional. |
| Every solve awaits a denier that has asked for it | A silent site that floods requests kept solves open for 22% of the time. | After a wait in vain, none follows for five minutes. |
| The offer replaces a stale bid only at the verdict | With rounds of 0.7 to 1.5 s the search was overdue by then, and shed 400 kW. | It does so when the site is held. |
