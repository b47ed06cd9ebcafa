# A slow clock passed as a first queue

**Found by** a tester, a model. The fix for [a meter's first queue](bug-first-backlog-is-dropped.md) had introduced it.

**How it showed.** A meter's clock was behind from its first reading. Its readings replaced the estimates of the wrong intervals, and once the clock was corrected, the offset's time was billed without energy.

**Cause.** Only the first two readings were compared. If they arrived together, the delay fell as in a queue, and every later reading was believed. A serviced meter was not checked at all.

**Fix.** Only a queue catches up, so a meter's spans are held until one of its readings is at most 15 minutes late (`clock_checks.py`, `held_spans.py`). Until then, a delay that stays constant for 10 minutes is refused as `stale_reading`, and a sudden fall of the delay without the energy of an outage moves the held spans forward by the clock's step.

**Failed attempts.** Counting every fall of a register as a step of the clock hid rollbacks in a first queue. With the rating as the only measure of an outage's energy, 4 of 10 queues with an outage and a failing link lost their start, so the last power decides too.

**Cost.** A clock that is behind by at most 15 minutes is not noticed. The first version [discarded the held spans](bug-first-queue-with-gap-is-discarded.md).

**Tests.** `tests/market/test_metering.py`: `test_slow_clock_does_not_pass_as_a_first_queue`, `test_single_first_reading_of_a_clock_that_is_behind_replaces_no_estimate` and `test_first_queue_with_an_outage_and_a_failing_link_is_billed`.
