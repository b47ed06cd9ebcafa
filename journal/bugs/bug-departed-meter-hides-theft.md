# A departed site's meter hid theft on its feeder for ever

**Found by** the second reader of the tests, a model. A test of a whole district had been replaced by a test of one function, because it failed.

**How it showed.** A site whose register had never advanced left the district. A day after its final bill, a neighbour bypassed its meter with 200 kW for three hours. No case opened, and the feeder's sites paid for the 600 kWh as losses.

**Cause.** The gap tests allow for each meter's resolution, which for such a register is one hour at the rating. They kept that allowance after the meter no longer counted.

**Fix.** The allowance ends with the meter's backlog, a day after its last interval. It then counts once as slack, which removes the meter's last rounding error from the accumulated excess.

**Failed attempt.** Without that slack, the rounding error opened a case on an idle feeder.

**Cost.** None. A member's idle meter still delays a case by that energy, since a coarse one has the same readings.

**Tests.** `tests/market/test_departed_meters.py`.
