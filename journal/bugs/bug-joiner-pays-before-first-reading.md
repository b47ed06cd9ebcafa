# A joiner paid for the time before its first reading

**Found by** the operator's tester, a model.

**How it showed.** Behind a shared limit, a site was approved at 02:00, and its meter began at 23:00. It paid 10,250 as `unmetered`, although the manual bills a joiner from its first reading.

**Cause.** Its installation starts at the approval, and every estimated interval of a site with a row was charged, even with a row of 0.

**Fix.** Before the first reading of the installation with which a site has joined, a row of 0 pays no `unmetered`. Moving the installation's start instead would give a joiner that trades without a meter its energy for nothing.

**Still open.** Such a site is flagged `meter_silent` until its first reading. Without that flag, nothing would show a member that never starts its meter.

**Test.** `tests/membership/test_shared_limit.py::test_joiner_pays_nothing_before_its_first_reading`.

**Expected failure.** `test_joiner_without_a_row_is_not_flagged_before_its_first_reading` in `tests/membership/test_recorded_registers.py`.

**A failed attempt.** A day without the flag, for a joiner with a row of 0, let it draw unbilled energy for 24 hours instead of 2 before anyone was alerted. It was undone.

**A second attempt**, as a prototype: no flag for a joiner with a row of 0 while its feeder's residual is within the band of honest meters. On a feeder of 790 kW, a joiner without a meter then drew 26 kW without ever being flagged, and was flagged at 32 kW.
A narrower band does not help. An idle joiner beside a check meter that reads 1% high leaves 2,262 Wh in an interval, and a joiner that draws 8 kW beside exact meters leaves 2,000 Wh. Only the joiner's own reading tells them apart, which is what the flag asks for.
