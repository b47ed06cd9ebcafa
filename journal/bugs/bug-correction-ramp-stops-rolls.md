# Corrections raise a generator, and the rolls then fail for hours

**Found by** the second solves tester, a model. A generator was ramping down for an export limit two hours ahead. Corrections for a load step of two minutes raised it by 73 kW, and seven rolls failed by that amount.

**Causes.** A correction of a single interval ignores the later limits, and the release of ramps reads only the first interval's excess.
Each correction may also move a generator by its ramp for the rest of the interval, from the set-point of the correction before. So several use the same time again, up to a full ramp from the last interval's output.

**Failed attempt.** After such a correction, a feeder's overload in later intervals let every generator begin beyond its ramp by that overload. The next two rolls were published, so a test of 47 minutes passed.
But a run of three hours showed that the generator's output still fell by only 40 kW in each interval. So four rolls in a row were certified with a first row that it could not deliver, and three of the seven still failed. That change was removed.

**The missing concept.** The overload is physical once the generator has been raised, so the correction itself must keep the later limits within reach. But a site could not know them.

| Option | Why, or why not |
| --- | --- |
| A roll publishes the least overload | It would publish a real shortage. |
| Keep a set-point within a ramp of the next planned one | It withholds all relief from a generator that ramps down only for prices. |
| Reduce the relief before the horizon | A shortage in the later intervals still leads to a single interval, and so to this bug. |
| Tell each site its share of the later limits' room | Built, in `balancing/later_bounds.py` and `site/correction_ramps.py`. |

**Fix.** The request of a single-interval correction has the site's later bounds, and the agent limits its generators' first output to what can return within them. The bounds refer to the rows in force, so repeated corrections cannot use the room twice.
The agent also stores the output that each ramp has reached at a correction, and the next one counts from there.
Counting from the set-point before the first correction was rejected by reasoning. While rolls fail, each interval begins by heading back to the old row, so corrections could never have raised a generator by more than one ramp.

**Cost.** Such a request is about 1.5 kB larger. The ledger does not know who has a ramp, so a generator beside other sites gets only its site's share of the room.
Stores, and units that a correction starts, ignore the bounds.

**Tests.** `tests/market/test_corrected_ramps.py`.
