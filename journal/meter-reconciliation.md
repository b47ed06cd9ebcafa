# Meter reconciliation

## Problem
Honest meters on a feeder disagree by up to 3%. A large site that reads 25% low must have its money held
within two hours, a small one eventually, and no honest site at all. Current figures are in `docs/market.md`.

## Design
- A band around honest error detects large gaps in one or two intervals, but never sees a small site.
- A regression of the gap on all meters sees small sites, but over two flat hours all loads are collinear:
  in one trace 16 of 21 meters scored 73-79. It cannot locate within two hours.
- A meter that reads low also falls short of its own schedule by exactly the gap. That locates in 6 intervals.

All three are in use. The regression is a fixed-point Kalman filter, O(n^2) per sample in int64, where solving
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

## Glitch or rollback
A value that falls and is then continued is a rollback even if the next reading is above the base again;
otherwise a thief could remove a little less than one reading's energy each time. Zero is exempt, because
faulty meters repeat it.
