# After a halt, the energy of lost readings was spread evenly

**Found by** the project's own records.

**How it showed.** A meter lacked five intervals' readings during a halt. Its site's total differed from that of the same readings without the halt.

**Cause.** A long span was divided by the estimates only of intervals that had been settled before it arrived.

**Fix.** A long span waits until the interval of its end is settled, as it would have without the halt. A shorter span is divided in the same way if it has no reading within three minutes of a boundary that it crosses.

**Cost.** After a halt, those intervals are estimated first, and corrected within a few blocks.

**Test.** `test_halt_does_not_change_the_division_of_a_long_span` in `tests/market/test_late_readings.py`.
