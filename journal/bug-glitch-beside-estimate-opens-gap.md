# A lasting glitch beside an estimate opens a case

**Found by** the meter tester, a model. Still open.

**How it shows.** The grid's register is 32,768 Wh high for 39 minutes, and its first true value is a boundary's reading. Seven intervals after the rise, a `district_gap` case opens among honest meters. A glitch that ends a minute earlier or later opens none. Of 120 random runs with one glitch and up to four outages, 7 opened a case, one of them after a low value. The total billed energy was right in all.

**Cause.** The boundary's reading is refused, so its interval is estimated. That slack hides the opposite gap. `deferred_gaps.py` offsets a deferred gap only against a finding, and otherwise adds it back. The cases with outages were not traced.

**Fix.** None was attempted.

**Test.** `test_high_value_beside_an_estimate_opens_no_case` in `tests/market/test_high_readings.py`, which is expected to fail.
