# A site that answered within a second was held

**Found by:** the solves tester, a model.

**Symptom:** With the grid's agent 1 s late, every schedule held it, at prices of 1.4 to 29 against a tariff of 0.30.

**Cause:** Lateness was counted in rounds. Rounds that do not wait take 25 ms, so a bid expired after 0.3 s.

**Fix:** A bid counts for 5 s. A site whose bid is over 6 rounds late is slow, and rounds then await only the slow sites
(`solve/pacing.py`). That begins at once, with a new search, if they have over 1/8 of a market's steps, and otherwise
when the others have converged. In a district of four sites with delays of 0.25 to 1.9 s, every price was within 0.6% of
the punctual solve's.

**Rejected or failed:** Accepting late bids alone was not tried: the price runs away while the marginal site is unheard,
and feedback that is 40 rounds late is unlikely to settle.

**Cost:** With a large site that is 1 s late, a re-solve takes 14 to 17 s, and at 1.9 s it takes 27 to 32 s. A small one
adds 2 to 7 s. A site can use this to prolong a solve to half its timeout, or to three quarters if it is large. A site
whose first bid takes longer than `grace_ms` is still held.

**Test:** `tests/market/test_slow_sites.py`.

**Further checks:** A retry past the closing deadline still held the slow site, so a retry now begins paced. In 42 random
districts of 12 to 29 sites, with up to four sites 0.3 to 1.5 s late, every roll was published and held no site. In 38 of
them every price was within 3% of the punctual solve's. The other four need 50 to 100 rounds even without a delay, became
overdue, and had prices that were 11 to 180% off.
