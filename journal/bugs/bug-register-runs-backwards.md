# A register ran backwards without a flag

**Found by** the meter tester, a model. The fix for [a lasting high value](bug-lasting-high-value-suspends-meter.md) had introduced it.

**How it showed.** In each interval the drawn register rose by 400 kWh and fell by 495 kWh. Five bills totalled -475 kWh, and the site was paid.

**Cause.** A fall of 125% of a spike was believed, also to below the value before the spike. Each cycle gained the extra quarter again.

**Fix.** A spike with its tolerance is at most its own step, and excuses one fall (`register_checks.py`). No sequence of readings is therefore billed less than a register that stands still.

**Cost.** None.

**Test.** `tests/market/test_honest_meters.py`, `test_undone_spikes_never_take_a_register_below_its_earlier_value`.
