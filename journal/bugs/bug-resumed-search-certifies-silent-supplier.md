# The repeats of a timed-out solve certified a price that a silent supplier would change

**Found by:** The tester of the waits for slow sites, a model, on real processes.

**Symptom:** A standby plant at 0.22 stopped after its first bid in a solve that then timed out. The third repeat certified 0.505, with that plant held at 0 kW.

**Cause:** The bid cleared the prices that the plant's row had last suited, although its solve published nothing. The repeat, which [resumes the timed-out search](bug-slow-sites-time-out-every-solve.md), then stored its own first prices of 9.09 instead. Against those, the row had no regret.

**Fix:** A bid clears those prices only if its solve is published. A repeat of a timed-out solve has the last plan's prices as its first ones, like any solve that continues an unpublished search.

**Cost:** None measured.

**Test:** `test_repeats_of_a_timed_out_solve_certify_no_price_that_a_silent_supplier_would_change` in `tests/market/test_slow_site_waits.py`.
