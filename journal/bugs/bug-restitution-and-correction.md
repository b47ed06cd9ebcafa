# A liable site paid twice for energy that it reported late

**Found by** the money tester, a model.

**How it showed.** A site's gateway was down across the end of the day in which it was ruled liable. It paid 1,280 for energy worth 1,140, and its neighbour received the difference.

**Cause.** The ruling billed the feeder's gap as `restitution`, including the silent meter's excess. The next day billed that energy again, and returned its value to the feeder's loss pool.

**Fix.** A ruling waits while a meter of its balance is silent, and takes effect at the day's end at the latest. If the meter is still silent then, the suspense accounts carry the ruling, and it settles the late energy and the rest of that gap once.
Postponing the whole ruling instead would let a liable site avoid it by staying silent. Keeping it in force throughout would bill the liable site for the meters' errors while a neighbour's meter is dead.

**Cost.** One ruling for each node in the state.

**Test.** `tests/final_run/test_late_energy.py::test_liable_site_pays_once_for_energy_that_is_reported_after_the_ruling`.
