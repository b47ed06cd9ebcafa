# One high reading at an interval's end opened a case

**Found by** the bills tester, a model.

**How it showed.** An exact meter's reading at a boundary was 100 kWh high, within its rating. A `feeder_gap` case opened, and the site paid 36.00 for two prices and two fees.

**Cause.** The reading was taken back only two readings later, as a negative span in the next interval. Its own interval had been checked and billed by then.

**Fix.** If the span that ends an interval has a much higher power than the one before it in that interval, it is held until the next believed reading. The interval waits for it as for a missing reading. If a refused reading has undone the jump, the two spans meet at that reading instead.

**Failed attempt.** Without an allowance for the resolution, registers that count 10 kWh had a jump at many boundaries.

**Cost.** After a real jump, the bills wait for the meter's next reading, which the service signs after 4 s. If that takes over 120 s, the span is estimated, and corrected by the next bill.

**Second fix.** A high value that began before an interval's last span, and fell back in a later interval, billed 70 and 50 kWh for 60 each. The fall is now matched with a recent spike of its size (`spike_matches.py`), and the bills move that energy from the spike's interval to the fall's (`spike_transfers.py`). The gap checks and drift keep the readings' own energies, so a false spike hides no theft. In 79 runs with two such glitches, varying loads, and late or lost readings, the mean error of the site's own lines fell from 7.04 to 1.73. It rose in 9 of them, by up to 3.8. With one glitch it fell from 4.40 to 1.01, and rose in 1 of 80 runs.

**Its cost.** The state keeps the terms of each interval in which a site has had a spike of at least 1 kWh in the last 90 minutes. After a difference, `statement` reads all readings of the 10 exact intervals before it.

**Tests.** `tests/market/test_late_readings.py`: `test_high_reading_at_a_boundary_has_no_lasting_effect`, `test_high_reading_of_a_gateway_at_a_boundary_changes_no_total` and `test_jump_in_a_meters_last_reading_is_billed`.

`tests/market/test_high_readings.py`: `test_high_value_that_falls_back_changes_no_own_line` and `test_fall_after_a_departure_refunds_nothing`.

**Still open.** If the load adds more than the error between two readings, the register never falls. The test's meter then shows 30 kWh in one span and 10 kWh in a later one, exactly as for a true peak and pause, so no rule on its readings can bill both right. `test_high_value_that_lasts_beyond_a_boundary_moves_no_energy` is expected to fail. Nor is energy moved for a check meter, for a high value in an interval's only reading, or for a spike that lost readings hide. The error costs its energy times the two prices' difference and two fees, and [opens no case](bug-high-reading-opens-district-gap.md).

**How it was closed.** The [final run](../final-run.md) removes the glitch if the check meter shows it, or if the gateway has seen both of its steps. `tests/market/test_high_readings.py` has a test for each. With neither, the readings are those of a true peak and pause, which is a documented limit.
