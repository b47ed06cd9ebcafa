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

**How it was closed.** Signed times now [stand](../meter-admission.md), and nothing infers a clock's step. Both tests pass. The twin, a wrong clock, keeps its total if a record states the opening registers, which the other tests of that file now do.

**A regression, and its fix.** That record is optional. Without it, a clock that started 30 minutes behind was billed 540 kWh, where a right clock is billed 640: the first 30 minutes lost their estimate of 100 kWh.
Its test expected the physical 720 kWh, which no rule can bill, since nothing has measured the 180 kWh before the first reading.

| Option | Why not |
| --- | --- |
| Infer the step on the ledger | An idle gap has the same readings. |
| Sign the step, as 0.3.0 did, and shift the pages | The pages would depend on the order of arrival, and `statement` would have to repeat the shift. |
| Drop the misdated readings | It discards measured energy before the first timely reading. |
| **Correct the times before the first submission** | Chosen. Each interval gets its true energy, for a clock that is behind or ahead, and after any start without a link. |

`meter/clock_history.py` keeps the clock's offsets from the monotonic clock until a validator has answered, and the queue is then signed again. A submitted reading is never corrected: its copy would follow
higher registers, and look like a rollback. For the same reason the true offset is durable before the queue changes.

A false step forward that is undone within a first queue moves no reading either (`test_false_step_forward_that_is_undone_within_a_first_queue_moves_no_reading`).

**Failed attempt for `meter sign` without `--submit`.** The command cannot recall what it has printed, so it stated its clock's step again, as 0.3.0 did, and revoked it if the clock went back.
The pages kept the signed times. The installation stored the step, its bill showed it, and the final run added it to the earlier readings' times, if each had arrived at least that late.

| Case, in kWh | Signed times stand | A prototype that trusts any step | The attempt |
| --- | --- | --- | --- |
| A clock that starts 30 minutes behind (a right one: 640) | 540 | 640 | 640 |
| An idle meter that states a step, to replace its readings by its rows (true: 0) | 0 | 300 | 0, unless the readings were that late |
| A false step forward that is undone within a queue (true: 720) | 720 | 820 | 720 in its test, but 820 through the command |

Under load the command [never revoked a false step](bug-false-clock-step-is-not-revoked.md), so a site paid for energy that it had not drawn. That is worse than a lost estimate, and the attempt was undone.
It had also ignored a second correction, and lost a part of the estimate across a day's end.

**Still open.** The ledger cannot date the readings of an earlier boot, of `meter sign` or of samples with their own old times. They equal those of an idle gap (`test_wrong_clock_before_a_reboot_has_the_readings_of_an_idle_gap`), so their times stand, and only opening registers keep their total.
For an earlier boot and for old samples that is inherent, since no monotonic clock dates them.
Release 0.3.0 billed the 640 kWh there too, so `test_clock_of_the_command_changes_no_total_without_a_record_of_the_opening_registers` is expected to fail.

`meter sign --submit` has a link by definition, so it now asks the validators for the time before it signs (`test_command_submits_its_reading_with_the_validators_time`). That costs one more connection for each reading.
Without the option the command may be offline, and its printed readings cannot be recalled.

## When the time counts as known
The first version connected and submitted once any validator had answered a status request. Two tests with real processes failed. Only a quorum's answers correct a clock, so with fewer the wrong times were submitted.
And validators that await witnesses answer no status request, so a restarted meter never testified. The client now connects at once, and the readings wait until one validator has the time that the service uses.

One validator was too little evidence, and a quorum too much. A validator with the meter's wrong time, such as one on the same machine, confirmed it while the others disagreed. And a meter that reached only `f` + 1 validators never corrected its clock, so its queue grew.
Until its time is confirmed, the service now asks all validators. More than `f` that agree confirm or correct it, and fewer confirm it only if none that answers contradicts it.
A wrong clock that reaches at most `f` validators still waits, with the problem `no_quorum`: they could all be lying. Test: `tests/client/test_confirmed_time.py`.
