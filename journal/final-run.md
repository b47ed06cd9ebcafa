# One final run per day

## Problem
A bill is final two minutes after its interval, and five mechanisms repair it afterwards: estimates, spike
transfers, provisional rulings, premium refunds and waiting peaks. Each decides from the readings so far, so
shares of rent differ by up to 33% with the order of arrival (`bugs/bug-shares-depend-on-arrival.md`), and other known
issues come from glitches that only hindsight can tell from real energy.

Real markets bill provisionally and then recompute. The final run does that once per day, as a pure function of
the day's pages and terms. It was first built beside the online bills, which the results below call today's.
[The switch](#the-switch) then replaced them.

## Design
1. A page keeps each installation's first reading of an interval, and the last one unless the next boundary has
   a reading. An installation is one meter between two records, so joins, exchanges and departures are one case.
2. Each market of each installation is validated by itself, with its card's resolution and sample age.
3. A day begins at an anchor, the last valid sample, and deducts what was billed beyond it. This one rule gives
   exact totals, repairs across midnight, and late energy.
4. The balances of the feeder tree show glitches, run the tests of `gaps.py`, and give silent meters their
   residuals, unless they have a case.
5. Each interval is charged by today's formulas. Pools are shared by the day's energy, with published totals.
6. A ruling empties its suspense account in the final run of its own interval. Everything that it has judged is
   final by then, so no ruling is provisional.

## Results
All ran on four cores of a loaded machine. Times are CPU times. The commands are in `tests/final_run`.

**Properties**, on two days of 4 to 16 sites with trees up to four deep, a glitch and up to four outages. These
are the tests of `test_properties.py`, on seeds that were not used before.

| Property | Holds in |
| --- | --- |
| Any order, delay or repetition gives byte-identical bills | 50 of 50 |
| Payments sum to zero, with arbitrary readings and records (`test_extreme_inputs.py`) | 300 of 300 |
| Billed energy is the closing less the opening register, with stepping clocks and missed deadlines | 200 of 200 |
| One glitch beside an outage opens no case, and changes no total | 400 of 400 |
| A site recomputes every line of its bills | 60 of 60 |

**Today's bills** (`comparison.py`). In the districts of 1,204 existing tests, all 14,175 intervals had equal own
lines, rents and shortfalls for the same energy. Whole runs gave equal own lines, to the micro, in 10 of 10 timely
districts. The gap cases agreed in 752 of 766 districts. The final run added five, all with a false meter or a
theft. It lacked nine: one was today's false case, and one had a departure that the comparison does not replay. The
other seven have a residual of one or two intervals near missing readings, mostly the test's end; see Limits.

**One glitch**, in 200 districts, half with an outage (`glitch_study.py --first-seed 7000`). The error is the sum
over all sites' own lines.

| Rule | Mean | Worst | Over 1.00 | False cases |
| --- | --- | --- | --- | --- |
| Today | 2.44 | 63.97 | 60 | 3 |
| Final run, offsets from the signed readings | 0.68 | 16.35 | 19 | 0 |
| Final run, a gateway that samples each second | 0.16 | 3.95 | 9 | 0 |

What each part gains by itself, in 40 of the properties' districts, with offsets from the signed readings:

| Without | Mean error | Worst | False cases |
| --- | --- | --- | --- |
| Nothing | 1.99 | 32.32 | 0 |
| Offsets | 2.33 | 32.32 | 0 |
| Repairs | 3.63 | 32.32 | 0 |
| Residuals for silent meters | 3.75 | 30.07 | 0 |
| Excusing glitches in the gap tests | 3.84 | 36.25 | 12 |

**Detection** (`month_study.py`, winter with seed 71 and summer with seed 73, 400 sites). Neither honest month
had a finding or a repair, in the final runs or in the prompt checks. The table counts trials in which the meter
was named or a suspect within two hours, or for a check meter opened a case. No trial named an honest site.

| False meter | Trials | Today | Prompt check | Whole final runs: trials | Today | Final run |
| --- | --- | --- | --- | --- | --- | --- |
| A site with 10% of its feeder or more | 800 | 795 | 797 | 160 | 160 | 160 |
| The same, if it bids as it meters | 800 | 793 | 796 | | | |
| The first, beside a suspended meter | 613 | 596 | 606 | 120 | 119 | 119 |
| A site with 5-10% | 731 | 611 | 610 | 144 | 114 | 120 |
| 20% or more, from its first reading | 354 | 353 | 353 | | | |
| 10-20%, from its first reading | 446 | 247 | 260 | | | |
| The check meter, 2-10% off | 800 | 777 | 785 | 160 | 155 | 159 |

Those runs precede the last change to the pairing of spikes, as do the second, third and fifth property's. After
it, a third honest month (winter, seed 81) had no finding, and 149 whole runs found 143 false meters, as today.

The prompt check postpones one alarm for each sign in 7 intervals. That replaces `deferred_gaps.py` and
`gap_spikes.py`, and was expected to cost detections, but today's deferrals cost more.

**Work and state** (`scale_study.py`), with one dead meter, so that the run waits for its deadline.

| | 400 sites, 7 days | 40,000 sites, 2 days |
| --- | --- | --- |
| Bytes per meter and interval: readings, terms | 10.7, 6.4 | 9.9, 5.8 |
| State before the run, and at its peak | 5.9 and 6.5 MB | 210 and 273 MB |
| ... if the used registers have 32 random bits | | 218 and 281 MB |
| Steps, and their total | 36 in 0.9 s | 532 in 31 s |
| Longest step | 102 ms | 190 ms |
| A block's readings; a provisional run with its checks | 1 ms; 21 ms | 14 ms; 455 ms |

A solve that opens after a step waits for at most that step. This was not measured in a running district. The
gap tests and the charges need all meters of an interval, so their steps take as many intervals as hold the cells
of 512 meters' days, which is one at 40,000 sites.

**In the ledger** (`benchmarks/final_runs.py`; the figures are in `docs/performance.md`). The open days add 237 MB at
40,000 sites. A provisional run takes 607 ms there, where release 0.3.0 settled an interval in 798 ms. The design had
a checkpoint write only the changed pages. That was not built: it needs files that snapshots share, and so a new
format with its own pruning, repair and transfer. At 40,000 sites a snapshot is up to 3.3 times as large
instead, and its root takes 1.7 times the CPU time.

## Prices of a provisional plan
The next certified plan trades a provisional plan's changes. The question was the price of an interval that begins
before then.

| Option | Why not |
| --- | --- |
| The last certified prices, paying sites that moved against them up to their marginal value | That is a make-whole payment on an unverifiable cost, and a denier's partner buys at the stale price. |
| Everyone buys at the higher and sells at the lower of both | Nobody gains, but an honest plant that was dispatched at 0.9 gets 0.1, so any site can make it lose. |
| **The provisional prices, and the worse of both for deniers** | Chosen. |

Whoever denies a certificate could have had the same plan with one, by bidding its row as a fixed one. Denial adds
only an option on a second price, and the surcharge removes that, also for deviations. [provisional-trades.md](provisional-trades.md)
has the runs. An honest site on a slow link pays the surcharge on its change too.

## What failed
| First version | Result | Now |
| --- | --- | --- |
| Registers stored whole, from each column's minimum | 25.7 bytes and 392 MB. The grid's row widened every site's, and idle registers took 4 bytes. | The base ignores 1/256 of outliers, and registers count from the opening ones. |
| A blackout is 3 sites under half of their rows | Waived fees in 9 of 10 timely districts of 3 sites with random loads | 3 sites under an eighth, or 9 under half |
| The anchor always binds | An idle register with a glitch at midnight could never be valid again. | A fall that outlasts any glitch is accepted. |
| A reading within 3 minutes closes a boundary for the gap tests | Its interpolation error raised an alarm after an outage. | That error stays open slack, but does not add up beyond a reading. |
| The largest spike beside a silent meter is excused | A theft's first interval reset the evidence, so 8 of the tests' districts did not name their thief. | A spike that recurs is no glitch. |
| A spike's opposite lies in one interval | False cases in 4 of 600 runs, where it was spread over a gap | It may lie anywhere in the gap, and is excused once, at the gap's end. Excusing each interval would have hidden a theft of 7 times the spike. |
| A late correction cancels each site's part | The rows lost their balance by 46 kW. | The grid connection takes the rest. |

Two guesses were wrong. Pages seemed to need a fixed layout of 24 bytes, but packing each column gives 16. And
the gap tests seemed to need chunks of meters, which would have cost 96 calls for each chunk.

The deadline is also at least a day after the day's last provisional run, instead of the whole delay after it.
Otherwise one dead meter would let a ledger catch up only 9 days in 7 after a long halt.

## The switch
The state now has the open days, and the online settlement is deleted, with `comparison.py` and the study's other
rules. `tests/market/final_days.py` gives a test the final bills of a short run.

**Clearing.** Each provisional day is a small period of its own, which counts for calls and payouts. Its final run
replaces its amounts, and merges it into the billing period. Booking the difference into one running period would
have put a later period's provisional amounts into an invoice. `default` lines are booked in the period at once,
since they cancel what clearing carries over, and both must lie in one invoice.

**Solves.** A step runs only in a block that has no open solve, starts none, and bills no interval. So a solve waits
for at most the step in progress. If solves leave no such block for half a day, a step shares a solve's first block.

**Cases.** A hold was a bill line. A block is one number for each site, which only the payouts read.

**Withdrawn supply** was recorded plan by plan, against the provisional metered range. It is now judged once, against
the last plan that was not scarce. With only that baseline, supply that was first sold at a scarce price was free, so
each site also keeps its lowest row since then. A cut plant is exempt if its meter shows the row that the cut has left.

Porting the online bills' tests found these faults of the final run, which its own tests had not.

| Fault | Example | Now |
| --- | --- | --- |
| A gap was in doubt from the day's start. | Honest gain errors outweighed a theft of 250 kWh, so the gap was -15. | From the undecided intervals before the finding. |
| A ruling took effect amid a neighbour's interpolation. | Restitution was up to 3.5% off, and the neighbours got the rest. | It waits for that meter's next reading, or the day's end. |
| A false check meter's step looked like glitches in the balance above. | Four earlier intervals were "repaired" by 38 kWh each. The whole day's doubt had hidden that. | No repairs above a feeder with a case. |
| The balancing pool took the `default` lines. | It would have paid out the default fund. | They have their own account. |
| An hourly heat register is unmeasured in every provisional run. | Its site got no metered range in either market. | Missing readings count by market, and the final run adds each gap's mean power. |
| Such a register's stale first value counted as current. | Provisional bills had 50% too much in the test. | A provisional run ignores it. |

**Detection**, with the ledger's own runs, on the seeds and trials of the online bills' last study. Neither honest month
had a finding. The first two rows are 2 and 1 trials worse, presumably since one alarm is postponed.

| False meter | Trials | Online | Prompt check |
| --- | --- | --- | --- |
| A site with 10% of its feeder or more | 1,000 | 99.9% | 99.7% |
| The same, if it bids as it meters | 1,000 | 99.8% | 99.7% |
| The first, beside a suspended meter | 718 | 97.8% | 98.6% |
| A site with 5-10% | 912 | 82% | 82% |
| 20% or more, from its first reading | 384 | 99.2% | 99.5% |
| 10-20%, from its first reading, in winter and summer | 616 | 40%, 73% | 43%, 75% |
| The check meter, 2-10% off | 1,000 | 97.6% | 99.3% |

A theft behind late readings used to open its case when they arrived. The prompt check does not read them, so it needs
three more intervals of that theft, and otherwise the final run opens the case.

## Limits
- What a default unwinds, and a site's credit, follow the provisional runs, and so depend on arrival.
- Provisional runs wait once the open days are full, but readings do not. After a long halt, the pages can hold a meter's whole queue.
- A glitch that neither the gateway nor a second meter sees is billed as signed.
- Beside a silent meter, up to two spikes in 15 intervals are excused if its slack could hide their opposites.
- Outages under 27 minutes may still cost fees on a feeder with fewer than 9 sites, and those of up to 15 minutes
  anywhere. A feeder with fewer than 3 sites has a blackout only with the node above it.
- A register that is renewed at no boundary is billed with a lag of up to one interval.
- Without opening registers, four random registers take 16 bytes, and 40,000 sites then need a delay of one day.
- Without an invoice, the members pay a peak charge only up to the approved rate.

## A default's exposure
Who gives back a gain after a default followed the provisional runs, which count a site without readings as having delivered nothing. So late readings changed the `default` lines of final bills.
The final run now assesses the trades again with the same functions, and its result replaces the day's exposure. Calls and credit keep the provisional one, since they cannot wait.
That needs each site's trading result in the open days. The exposure only uses its sum over the markets, so the terms keep one column instead of two.
