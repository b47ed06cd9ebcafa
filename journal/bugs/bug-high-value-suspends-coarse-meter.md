# A short high value suspended a coarse meter, or one with two high registers

**Found by** the meter tester, a model. The fix for [a lasting high value](bug-lasting-high-value-suspends-meter.md) had missed both.

**How it showed.** A whole-kWh meter at 30 kW was 4 kWh high in two readings. Another had two high registers, which recovered four minutes apart. Both were flagged `meter_rollback`.

**Cause.** A spike had no allowance for the resolution. One register's fall used up the spikes of all, and only the first refused reading could undo a spike.

**Fix.** A spike includes one resolution, and is still at most its step. Each register uses up only its own spikes, also in consecutive readings, and a spike that begins during another register's fall is recorded (`register_checks.py`).

**Cost.** A register that advances by at most one resolution per reading can undo one such step without a flag. That gains no more than standing still.

**Tests.** `tests/market/test_honest_meters.py`: `test_high_values_of_a_coarse_register_have_no_lasting_effect` and the test after it.
