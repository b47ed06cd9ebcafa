# 200 rounds under mixed faults at 20 Mbit/s can pass 60 s

**Found by:** By two fixers, both models, whose changes of a status's size made its test fail.

**Symptom:** The test added the modelled time of the bids' signature checks to a measured 57.6 s, and passed with seed 0. Seeds 0 to 4 gave 1.1, 1.2, 2.2, 3.2 and 4.0 s, so two of five passed 60 s. With a status that is 7 bytes shorter they gave 3.7, 3.2, 3.6, 1.0 and 2.1 s.

**Cause:** The test, not the product. The 57.6 s were measured in 0.3.0, before a round had [five message delays](../five-delays.md). With those and the checks, 31 real validators took [43.2 to 48.5 s](../slow-links.md).
The difference between two runs of four validators mostly showed whether the delaying leader had kept its term, which changes a round by 23 ms. Five seeds gave -0.7 to 4.7 s.

**Fix:** The test now runs the 200 rounds themselves, with the checks. The model took 44.2 and 44.5 s with 31 validators, as real ones do, but needs 8 minutes for that. With 13 it took 35.1 to 39.0 s in four seeds, and 36.4 s on average.
So the test uses 13, and scales their time by 48.5 / 36.4, to the slowest real run. Rounds under mixed faults were not made faster: a delaying relay still adds about 55 ms to each, and a delaying leader 30 ms.

**Test:** `tests/simulator/test_lossy_links.py`, `test_200_rounds_under_mixed_faults_at_20_mbit_per_s_end_within_60_s`.

**Cost:** None.
