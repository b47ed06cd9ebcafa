# A site with late readings paid for its neighbour's unmetered energy

**Found by** the money tester, a model.

**How it showed.** Its readings showed exactly its schedule, but it paid 45 as `silent_premium`.

**Cause.** The gap was recorded against every estimated site, and never cleared.

**Fix.** The amount waits in the site's estimate of that interval. It is owed only if the readings skip the interval, or a span reaches more than three minutes beyond it.

**Failed attempt.** The first version ended the doubt in an interval whose own readings had skipped some time, before that amount was owed. Its test also showed that energy beyond an estimate was valued at the usual price when the price was low, and that neighbours shared the difference. Both are fixed (`test_site_pays_for_the_energy_between_two_meters_within_one_interval`).

**Cost.** None.

**Test.** `tests/market/test_late_readings.py`, `test_late_readings_that_measure_each_interval_pay_nothing_for_a_neighbour`.
