# Meter reconciliation

## Problem
Honest meters on a feeder disagree by up to 3%. A large site that reads 25% low must have its money held
within two hours, a small one eventually, and no honest site at all. Current figures are in `docs/performance.md`.

## Design
- A band around honest error detects large gaps in one or two intervals, but never sees a small site.
- A regression of the gap on all meters sees small sites, but over two flat hours all loads are collinear:
  in one trace 16 of 21 meters scored 73-79. It cannot locate within two hours.
- A meter that reads low also falls short of its own schedule by exactly the gap. That locates in 6 intervals.

All three are in use, with the step test below. The regression is a fixed-point Kalman filter, O(n^2) per sample in int64, where solving
the normal equations would be O(n^3) in big integers. Its scores match floating point within 2%. The check
meter is one of its regressors, so a lying check meter competes with the sites as an explanation.

## What failed
No honest run was ever flagged. Every failure was an honest site named for another meter's lie.

| Wrong naming | Cause | Fix | Cost |
| --- | --- | --- | --- |
| 1 of 20 thefts | The regression mixed samples from before and after the theft began, and picked a site whose load changed then | Restart it at the first alarm | A median site reading half: 2.5 h to 25 h |
| 3 of 40 check meters | An outage that began earlier matched the gap | Score samples from before the gap as well | None seen for the largest sites |
| 1 of 20, after that | Those samples were a decaying sum, which a long gap outweighed | Compare means | None seen |
| 3 of 60 check meters at 0.9, always the same heat supplier | A gain error also scales its meter's noise, which shifts the likelihood a little in every sample | A margin that grows with samples times the gap's share | Measured with the next row |
| 2 of 120, days into a case | Repeated tests: some honest deviation matches eventually | Shortfalls name a site only in the first 32 samples | Median sites named: 53 to 51 of 60, on other seeds |

The fixes were made on seeds 1-3. On fresh seeds 4-6, 1 of 180 lying check meters and 0 of 180 thefts had
an honest site named. That is why a finding only holds money, and a ruling decides.

Reading the code found one more hole. Samples with unmeasured time were skipped, so a feeder's owner could
rebase its check meter in every interval and bill any lie as losses. Such samples now face the band.

## Steps
With those three tests only 48 of 60 feeders' largest sites were named within two hours. A site with 12% of a
feeder that reads 25% low makes a gap of 3%, inside the band. The regression saw it as a sample that did not fit,
and restarted: it discarded the best evidence. The step test keeps the regression from before that sample.

Sixty cases were too few to develop on, so recorded honest samples are replayed with one column scaled
(`tests/market/gain_study.py`). Each row adds to the one above, on seeds 1-3: sites with at least 10% of a feeder,
and lying check meters. The first two rows cover electricity only.

| Rule | Named within 2 h | Honest site named, per lying check meter |
| --- | --- | --- |
| Band, shortfall and regression | 50% | 3 of 1,800 |
| A step of 6 standard deviations, matched by a change of shortfall | 90% | 1 of 1,800 |
| The step's shape against each meter; the baseline in Wh and not per throughput | 95.8% | 0 of 3,600 |
| Begin at 3 standard deviations and confirm at 10; a baseline of the last 6 samples | 98.8% | 3 of 3,600 |
| No second step in a case; a site that returns to its schedule is no suspect | 98.8% | 0 of 3,600 |
| A close shortfall without the shape counts outside the band; the first sample counts twice; 6 samples | 98.5% | 0 of 3,600 |

- The high threshold was the wrong guess. It missed the first interval, which then entered the baseline and hid the
  change of shortfall.
- Requiring the shape failed an existing test: a meter that reads zero has none.
- Allowing a close shortfall inside the band as well named an honest site whose deviation began in the same interval.
- The rest are sites whose own deviation began or ended within hours of the lie. They get `feeder_gap`.
- Holding the money of every site that has the shape would close that remainder, but holds honest sites' money.

On fresh seeds 4-6, 3 of 8,943 large liars got an honest site named. Each liar was also far off its schedule, so an
honest site with the same shape won with a shortfall that explained nothing. A winner now has to explain half of the
step. One of 3,600 check meters began to lie in the interval of an outage of the same size; no rule separates those.
Seeds 7-9 were the next fresh ones.

Honest runs with the step test raised no flag: `benchmarks.honest_runs` for 30 days across both clock changes, four
times with 20 sites and twice with 12.

## Suspects, and no honest site named
The table above left one honest site named in 8,848 trials. With five times the trials on seeds 7-9 there were 12: 1
for a large liar, 6 for a smaller one and 5 for a check meter. In each, an honest outage or load step of the lie's size
began in the same interval. Two kinds of trial that the study lacked were worse: a lie since the founding named an
honest site 59 times in 36,000, and a thief that bids as it meters 4 times in 18,000. The cause was the same: a
shortfall was taken as proof, although an honest site can have one.

| Change, each on top of the last | Honest sites named | Large liars named / held as suspects / neither, of 44,500 |
| --- | --- | --- |
| None | 12, and unmeasured ones | 43,707 / 0 / 828 |
| Name only with the shape and without a rival; hold the other matches' money without a flag | 0 of the old kinds | 43,555 / 912 / 69 |
| Also suspect a site whose shortfall shrank; add the two new kinds of trial | 63 | 43,450 / 1,061 / 11 |
| Demand the shape and a margin of 8 without a step too | 12 | 43,392 / 1,096 / 34 |
| A fall in metered energy is a rival; no step while outside the band; no gain below a third | 0 | 42,537 / 1,979 / 6 |

New districts (seeds 21 and 22) then named 15 honest sites, all for lies since the founding. The regression had spread the
older lie over all meters, so any large change of load made a step with an honest site's shape. A step's shape alone now
names nobody. That gave 0 in 168,000 trials on all five seeds.

Seeds 31-33 named one in 165,000, for a check meter that was false since the founding. Repeating only that kind of trial
gave 12 in 30,000: without a step, any older deviation of the right size matches. That test now also has to rule out the
check meter's shape, which gave 0 in the same trials. Sites with 20% of a feeder that lie from the founding are then named
within two hours in 51% of the trials instead of 95%, and the rest are held. Seeds 41-43 then named no honest site in 153,468 trials.

| Rejected | Why |
| --- | --- |
| Name by the meters' shapes only, which no honest deviation can imitate | It names 5% of large liars within two hours, and none whose load is flat |
| Hold the gap from all of a feeder's sites, by energy | A thief with a tenth of the feeder has a tenth of its gain held, and every lying check meter holds honest money |
| Without a matching shortfall, suspect every site with the shape | It held 31% of the thieves that bid as they meter, and up to 18 honest sites each time. A fall in metered energy holds 82%. |
| Show part of each deposit as held | The deposit is already frozen, so it would only change a label |

The price is that honest sites are sometimes suspects, though only on a feeder that has a false meter.

## The coincidence of a lie and a deviation
Seeds 51-53 named an honest site for 2 of 18,000 lying check meters, so the 0 of seeds
41-43 was luck. In both, a check meter erred by 2% and an honest site's shortfall moved with it, leaving a ninth of the gap
where a name needs an eighth. To compare rules, 13,171 check meters were made to lie exactly when an honest site left its
schedule by about as much, beside 1,514 large thieves (seeds 7 and 21).

| While the check meter has the gap's shape too, name a site that leaves | Honest sites named | Thieves named within 2 h |
| --- | --- | --- |
| **1/8 of the gap** | 23 | 95.2% |
| 1/12 | 19 | 94.6% |
| 1/16 | 14 | 91.1% |
| Never (from the same trials' scores, not run) | 0 | About 32% |

The thieves that are not named are held as suspects. The best honest match left 1/52, and half of the thieves leave more than
1/32, so no margin separates them. 1/12 would have cleared the two known cases and little else, and it left a tested thief
with a tenth of its feeder unnamed. The rule stayed at first, since a name only holds money until a ruling.

### Ruling out the check meter
That weighed the wrong things. The promise is that a thief's money is held and that no honest site is flagged; an early name is
neither. So the last row was built, with two more sources of evidence that win back part of the names. Seeds 51-53:

| Rule, each on top of the last | Honest sites named | Large thieves named in 2 h | Of the others, named in 24 h |
| --- | --- | --- | --- |
| Before | 2 of 18,000; 23 of 13,171 coincidences | 96% | Not measured |
| Name only once the check meter is ruled out, by its shape or by the district's balance | 0 of 7,200; 0 of 13,053 | 44% | 52% |
| The regression then has only the check meter to rule out for that site (seed 53) | 0 of 6,000; 0 of 4,269 | Unchanged | 91% |

The district's balance is compared with its regression from before the step, because a young regression learns a false check
meter within a few samples and would then clear it. With 20 feeders the grid meter's noise is about 3% of a feeder, so it decides only
large gaps; with one feeder it decides them all. A site without a feeder has no such witness, and is held but not named while its load is flat.

### Thieves whose money was not held
Of 77,958 large thieves on seeds 51-53, 25 were not held within two hours. Most were off their schedules for reasons of their own, so no
shortfall matched the step. The rest scored 65 to 97 against a threshold of 100, just after the regression's restart or with a small load.

| Change | Still missed, of the 25 | Lying check meters with an honest suspect |
| --- | --- | --- |
| None | 25 | 8% |
| Confirm a step at a score of 49 if a shortfall matches it | 22 | 8% |
| ... and without a match, suspect the sites with the shape that are off schedule by half of the step | 3 | 22% |
| ... only those that would be reading low, by up to a third | 3 | 14% |
| ... and not if the district's balance points to the check meter (rejected) | 4 | 13% |
| **The fourth row with a score of 64, and only if no shortfall explains half** | 4 | 14% |

The highest honest score was 10 on these seeds and 29 on the next. 64 is the cautious choice: just after a restart the prediction's error
is the same in every sample, so 49 needs only 3.9 standard deviations of one sample's noise. Fresh seeds 61-63 are in `docs/performance.md`. Their
13,410 coincidences named no honest site.

## A false alarm from noise
The honest run of seed 22 opened `feeder_gap` after 10 days, on the energy centre's feeder. The other seeds' highest scores
were 23 to 30 against an alarm at 36, always just before the regression's restart after 14 days. Each meter's noise is in
its regressor and in the residual, which biases its estimate by up to 0.005 standard deviations per sample, and where one site
dominates its feeder nothing else in the data corrects that. Subtracting each meter's share of the innovation from its
regressor lowered the highest score of the five runs from 36 to 15, as chi-squared predicts. Raising the threshold would
only have hidden it. A 400-site run on real validators raised the same false flag on day 13, and its samples raise none now.

## The district's balance
Nothing checked the grid connection's meter, a site without a feeder, or a thief that scales its check meter too. All three
leave a gap between the grid's meter and the check meters, so the same tests now run once more on those. A false check
meter shows in both places; the district's finding is dropped while a feeder's explains it.

## Glitch or rollback
A value that falls and is then continued is a rollback even if the next reading is above the base again;
otherwise a thief could remove a little less than one reading's energy each time. Zero is exempt, because
faulty meters repeat it.

That rule also suspended a meter whose sum lacked one phase for two readings, since the second continues the first. The two differ only in how
they end: a glitch jumps back to the old line, and a rollback passes the base at its usual rate. So the verdict now waits for the first
reading that is plausible after the base. If it is also plausible after the refused one, the meter's last power decides. A register that
keeps falling, or stays low for 90 minutes, is not waited for.

A clock that is months behind harms only a meter's first base: later ones are cumulative, but a false first one refunds every estimate since
its date. Refusing all old readings would have refused a halt's backlog, so only a first base must lie near the unsettled intervals.

## Detection on columns, attribution in the audit
Everything above describes commit 8a07f2c. One suspended meter stopped its feeder's check, since intervals were summed until all meters had
reported. And a Kalman filter per feeder, in a Python loop, settled an interval in 390 ms at 4,000 sites.

The ledger now runs one accumulated test against two references, zero and the recent gap, for all feeders at once. The filter predicted the gap
from learned gains. Its replacement learns nothing about gains, and bounds what any honest gains could do with the change in the mix of loads.
The regression moved to `audit`, where it can use floating point and sums that merge across workers.

| Absent meters | Result |
| --- | --- |
| Widen each interval by the connection's range | A thief makes its own readings late, and is never tested |
| Accumulate, and withdraw the slack when the readings arrive | The slack of a meter that never returns grows without limit, and blinds the test again |
| Treat a meter as lost after 8 intervals | A thief stays silent for 9, and then reports anything |
| **Run the first two side by side** | In use; they differ by one term |
| Slack for the whole of an estimated interval | A check meter's owner hid a lie behind a rebase. Only the unmeasured time counts now. |

Seeds 1-3, with 900 to 1,200 large thieves and as many lying check meters per row:

| Suspects | Thief held in 2 h | ... that bids as it meters | An honest suspect beside a thief / a lying check meter |
| --- | --- | --- | --- |
| 8a07f2c (its own study) | 99.996% | 79% | 5% / 15% |
| Any site whose shortfall or fall explains half, from the first sample (commit 0434a25) | 99.8% | 54% | 67% / 84% |
| **Only close matches; without one, every site that is large enough** | 99.9% | 99.6% | 5% / 98% |

The rational thief bids as it meters, since that avoids the deviation adder, and within two hours it looks like a lying check meter. Holding its
money was judged worth more than sparing neighbours a hold that is returned. The price of dropping the filter is in `docs/performance.md`: fewer thieves are named
on the ledger, and a few are missed whose theft coincides with a large change in the mix of loads.

The first margin was one standard deviation plus five of the baseline's, with an alarm at 10. Honest months peaked at 0.16 of that alarm, so it
became 0.5, 4.5 and 8. They then peaked at 0.29, and sites with 5-10% of a feeder were held in 83% of the trials instead of 65%. Bounding the
gains by 2.6 standard deviations instead of 3.5 would catch most of the remaining large thieves, but about one pattern in 200 of four equal
loads exceeds that bound, which a district with 2,000 feeders would meet. That was calculated, not run.

Small districts whose honest meters drop out at random then opened `district_gap` in every one of six runs. The range of an absent check meter
was derived from the feeder's residual, which also contained the corrections of earlier intervals. The 400-site months had no outages, and
the outage tests had one at a time. That run is now a test.

## The suspects of a false check meter
The 98% above counted suspects, but a check meter that reads low leaves a gap in the sites' favour, which holds no money. Money is held in half of the trials. To get
back to 15%, these rules were replayed on 1,000 lies of each kind (seeds 1 and 2). They choose the suspects when no shortfall matches closely.

| Suspects | Large thief held in 2 h | ... that bids as it meters | Honest money held for a check meter |
| --- | --- | --- | --- |
| Nobody | 99.7% | 0.1% | 0.5% |
| Large sites that are off their schedules | 100% | 2% | 8% |
| A shortfall that explains half, or a fall in energy that explains two thirds | 99.8% | 49% | 15% |
| The same, with a fall that explains half | 99.8% | 66% | 26% |
| **Every site that is large enough** | 100% | 99.8% | 49% |

A least-squares fit of each meter's shape removed a quarter of the honest suspects, but hardly any trial's last one. Summing the district's balance with its sign did not help: for a lie
of 10%, its error is still half of the step, because the baseline's error does not average out. Equal gaps in both markets point to the check meter, but a tenth of the thieves
have them too, and a tamperer can choose one market.

The rule stayed, until [a later fix](bugs/bug-honest-suspects-held.md) let collateral take the place of most holds. Every other row lets a thief escape the hold by bidding what its meter shows, which also saves it the deviation fee. Holding only the gap beyond a suspect's collateral would delay
the honest holds by a day or two, which is still before most inspections. Naming by shape, as 8a07f2c did, would let a check meter's owner frame a site, since that meter sees the
site's deviations. So names stay with the district's balance and the audit.

The five of 803 thieves that were not held beside a suspended meter all had under 20% of their feeder, and drew under 165 kW. The suspended site's range takes half of the theft, and the rest is
near the meters' noise.
