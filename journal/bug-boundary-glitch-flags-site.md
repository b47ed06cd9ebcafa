# One high reading at an interval's end opened a case

**Found by** the bills tester, a model.

**How it showed.** An exact meter's reading at a boundary was 100 kWh high, within its rating. A `feeder_gap` case opened, and the site paid 36.00 for two prices and two fees.

**Cause.** The reading was taken back only two readings later, as a negative span in the next interval. Its own interval had been checked and billed by then.

**Fix.** If the span that ends an interval has a much higher power than the one before it in that interval, it is held until the next believed reading. The interval waits for it as for a missing reading. If a refused reading has undone the jump, the two spans meet at that reading instead.

**Failed attempt.** Without an allowance for the resolution, registers that count 10 kWh had a jump at many boundaries.

**Not chosen.** Correcting a measured interval needs every meter's terms in the state, and a later alarm for every theft.

**Cost.** After a real jump, the bills wait for the meter's next reading, which the service signs after 4 s. If that takes over 120 s, the span is estimated, and corrected by the next bill.

**Limits.** A meter that signs only at boundaries has no earlier span to compare with. A high value that begins before an interval's last span and lasts beyond the boundary still moves its energy into that interval. Neither [opens a case](bug-high-reading-opens-district-gap.md).

**Tests.** `tests/market/test_late_readings.py`: `test_high_reading_at_a_boundary_has_no_lasting_effect`, `test_high_reading_of_a_gateway_at_a_boundary_changes_no_total` and `test_jump_in_a_meters_last_reading_is_billed`.

**Still open.** If the load adds more than the error between two readings, the register never falls. The test's meter then shows 30 kWh in one span and 10 kWh in a later one, exactly as for a true peak and pause, so no rule on its readings can bill both right. A register that does fall proves the glitch, but correcting it needs the terms of each measured interval for 90 minutes, also in `statement`. That was not built. The error costs its energy times the two prices' difference and two fees.

`test_high_value_that_lasts_beyond_a_boundary_moves_no_energy` shows the first case, and the test after it the second, which bills 70 and 50 kWh for 60 each. Both are expected to fail.
