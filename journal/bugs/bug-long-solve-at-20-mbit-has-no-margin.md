# 200 rounds under mixed faults at 20 Mbit/s can pass 60 s

**Found by:** By two fixers, both models, whose changes of a status's size made its test fail.

**Symptom:** The test added the modelled time of the bids' signature checks to a measured 57.6 s, and passed with seed 0. Seeds 0 to 4 gave 1.1, 1.2, 2.2, 3.2 and 4.0 s, so two of five passed 60 s. With a status that is 7 bytes shorter they gave 3.7, 3.2, 3.6, 1.0 and 2.1 s.

**Cause:** The solve has 2.4 s of margin, and the checks take 4.4 s, of which about half overlaps with other waits.

**Fix:** Open. It needs shorter rounds.

**Test:** `tests/simulator/test_lossy_links.py`, `test_200_rounds_under_mixed_faults_at_20_mbit_per_s_end_within_60_s`, which is expected to fail.

**Cost:** None.
