# After a halt, one dead meter delayed each bill by 120 s

**Found by** the money tester, a model.

**How it showed.** After two hours of halt, one interval was settled per 120 s.

**Cause.** Each interval began its own timeout.

**Fix.** An expired timeout also counts for every interval that had ended when it began.

**Cost.** A backlog that takes more than 120 s to arrive is billed by corrections.

**Test.** `tests/market/test_late_readings.py`, `test_one_timeout_settles_all_intervals_of_a_halt`.
