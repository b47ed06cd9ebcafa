# A lasting glitch beside an outage opens a case

**Found by** the meter tester, a model. Still open.

**How it shows.** The grid's register is 32,768 Wh high for 39 minutes, and one interval's readings arrive late meanwhile. A `district_gap` case opens among honest meters. Of 120 random runs with one glitch and up to four outages, 7 opened a gap's case, one of them after a low value. The total billed energy was right in all.

**Likely cause.** `deferred_gaps.py` defers and offsets a glitch's gap only if one interval's finding has about the glitch's size. A late or lost reading in the same balance adds its estimate's error to that finding, or suppresses the opposite one.

**Fix.** None was attempted.

**Test.** `test_high_value_beside_an_outage_opens_no_case` in `tests/market/test_high_readings.py`, which is expected to fail.
