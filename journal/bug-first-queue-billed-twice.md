# The start of a first queue was billed twice

**Found by** the meter tester, a model. The fix for [a gap in a first queue](bug-first-queue-with-gap-is-discarded.md) had introduced it.

**How it showed.** A new meter with a right clock delivered 105 minutes late. Without its second reading it was billed 360 kWh for 300, and after a power cut of 45 minutes, 298 for 210.

**Cause.** A gap passed for a step of the clock if it had little energy or, after the first reading, if the rating allowed its energy in two minutes. The spans moved forward, and the time before them kept its estimate.

**Fix.** A reading that was already over 15 minutes late when its predecessor arrived shows a queue, so its signed time stands (`clock_checks.py`).

**Failed attempt.** Two stricter conditions for a step [dropped a corrected clock's energy](bug-corrected-clock-loses-energy.md), and were undone.

**Cost.** A clock that is corrected in the middle of a first queue passes for an idle gap. The registers' advance is then billed once, at the signed times.

**Still open.** An idle gap that ends less than 15 minutes before the queue arrives, or after that, has the readings and arrivals of a slow clock that was just corrected. So does a gap after a single late reading, at a low load. Any rule bills one of the two wrongly.

**Tests.** `tests/market/test_metering.py`: `test_first_queue_with_a_gap_is_billed_in_full_at_any_load` and the two tests after it, whose cases with a gap at the end are expected to fail.
