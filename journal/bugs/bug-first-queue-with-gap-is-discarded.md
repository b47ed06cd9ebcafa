# A gap in a first queue discarded the readings before it

**Found by** the meter tester, a model. The fix for [a slow clock](bug-slow-clock-passes-as-backlog.md) had introduced it.

**How it showed.** A new meter with a right clock delivered 105 minutes late, with a gap of 25 minutes at a third of the load. Every reading was accepted, and 470 of 710 kWh were billed.

**Cause.** A gap with up to half the last power passed for a step of the clock, and a step discarded the held spans. So did a service record with the same key.

**Fix.** A step moves the held spans forward and keeps the span across it, so the registers' whole advance is billed under either verdict. A gap passes for a step only with at most twice the energy that the last power gives between the two arrivals, plus two minutes (`clock_checks.py`).

**Cost.** A gap that passes for a step [leaves as much time estimated](bug-first-queue-billed-twice.md). A slow clock whose load more than doubles as it is corrected passes for a queue with a gap.

**Tests.** `tests/market/test_metering.py`: `test_first_queue_with_a_gap_is_billed_in_full_at_any_load` and `test_slow_clock_does_not_pass_as_a_first_queue`; `tests/audit/test_statement_faulty_meters.py`.

Neither cost arises if the gateway [signs its clock's step](bug-first-queue-billed-twice.md): `test_clock_that_is_corrected_within_a_first_queue_replaces_no_estimate` in `tests/meter/test_first_queue.py`.
