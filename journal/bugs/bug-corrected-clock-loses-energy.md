# A corrected slow clock dropped energy from the bills

**Found by** the bills tester, a model. The fix for [first queues](bug-first-queue-billed-twice.md) had introduced it.

**How it showed.** A new meter was 45 minutes behind for two hours, while its load rose by a third. It was billed 460 kWh for 550. One that was corrected after its first reading was billed 360 for 450. A neighbour paid for part of the gap.

**Cause.** A step of the clock had to fit the last power even if that was hours old, and could not arrive together with a single first reading. The spans kept their signed times, and replaced the estimates of the time before the first reading.

**Fix.** Both conditions are undone (`clock_checks.py`). A reading that was over 15 minutes late when its predecessor arrived still shows a queue.

**Cost.** A gap with almost no energy, from a first queue's first reading until its last 15 minutes, again passes for a step. That is rarer than a clock that is set as its link comes up. If a single slow reading arrives with the next, the time between them also keeps its estimate.

**Test.** `tests/market/test_metering.py`, `test_corrected_clock_is_billed_in_full_after_a_change_of_load`.
