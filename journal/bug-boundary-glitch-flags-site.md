# One high reading at an interval's end opens a case (open)

**Found by** the bills tester, a model.

**How it shows.** An exact meter's reading at a boundary is 100 kWh high, within its rating. A `feeder_gap` case
opens, and the site pays 36.00 for two prices and two fees.

**Cause.** The reading is taken back only two readings later, as a negative span in the next interval. Its own
interval has been checked and billed by then, and the ledger keeps no terms of a measured interval.

**Why it is open.** No fix was tried, for lack of time. One needs the terms of every meter's last interval in
the state, and an alarm that waits for the readings after the boundary, which delays the detection of theft.

**Test.** `test_high_reading_at_a_boundary_has_no_lasting_effect` in `tests/market/test_late_readings.py` is
expected to fail.
