# Corrections raise a generator, and the rolls then fail for hours

**Found by** the second solves tester, a model. A generator was ramping down for an export limit two hours ahead. Corrections for a load step of two minutes raised it by 73 kW, and seven rolls failed by that amount.

**Causes.** A correction of a single interval ignores the later limits, and the release of ramps reads only the first interval's excess.
Each correction may also move a generator by its ramp for the rest of the interval, from the set-point of the correction before. So several use the same time again, up to a full ramp from the last interval's output.

**Failed attempt.** After such a correction, a feeder's overload in later intervals let every generator begin beyond its ramp by that overload. The next two rolls were published, so a test of 47 minutes passed.
But a run of three hours showed that the generator's output still fell by only 40 kW in each interval. So four rolls in a row were certified with a first row that it could not deliver, and three of the seven still failed. That change was removed.

**Still open.** The overload is physical once the generator has been raised. Either the correction must keep the later limits within reach, or a roll must publish the least overload.
Keeping a corrected set-point within a ramp of the next planned one would do the former, but would also withhold relief where that plan only follows prices. It has not been tried. Sharing the ramp among the corrections would only reduce the overload.

**Tests.** The last two tests of `tests/market/test_price_limits.py` are expected failures, one for each cause.
