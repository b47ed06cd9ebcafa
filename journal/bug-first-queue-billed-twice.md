# The start of a first queue was billed twice

**Found by** the meter tester, a model. The fix for [a gap in a first queue](bug-first-queue-with-gap-is-discarded.md) had introduced it.

**How it showed.** A new meter with a right clock delivered 105 minutes late. Without its second reading it was billed 360 kWh for 300, and after a power cut of 45 minutes, 298 for 210.

**Cause.** A gap passed for a step of the clock if it had little energy or, after the first reading, if the rating allowed its energy in two minutes. The spans moved forward, and the time before them kept its estimate.

**Fix.** A reading that was already over 15 minutes late when its predecessor arrived shows a queue, so its signed time stands (`clock_checks.py`).

**Failed attempt.** Two stricter conditions for a step [dropped a corrected clock's energy](bug-corrected-clock-loses-energy.md), and were undone.

**Second fix.** An idle gap that ends less than 15 minutes before the queue arrives has the readings and arrivals of a slow clock that was just corrected. Only the signer can tell them apart. Its chain file now keeps the clock's offset from monotonic time, and the first reading after a gap is a `ReadingAfterGap`, which states the step. The ledger uses that only before the clock is confirmed, when a meter can sign any times anyway, and only if the rating allows the energy in the remaining time.

**Cost.** A new type of entry, which the scanner leaves to msgspec and the archive stores whole.

**Still open.** No monotonic clock spans a reboot, and the gateway cannot measure the clock that dates old samples. The ledger then still infers the step, and any rule bills one of the two cases wrongly. A false step forward that is undone within a first queue still moves the readings before it.

**Tests.** `tests/meter/test_first_queue.py`, whose cases with a reboot and with old samples are expected to fail; `test_first_queue_with_a_gap_is_billed_in_full_at_any_load` and the test after it in `tests/market/test_metering.py`.

**How it was closed.** Signed times now [stand](meter-admission.md), and nothing infers a clock's step. Both tests pass. The twin, a wrong clock, keeps its total if a record states the opening registers, which the other tests of that file now do.

**What remains.** That record is optional. Without it, a clock that starts 30 minutes behind is billed 540 of 720 kWh, because the time before the first reading keeps no estimate.
`test_corrected_clock_changes_no_total_without_a_record_of_the_opening_registers` is expected to fail.
