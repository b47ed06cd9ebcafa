# A supplier whose agent stalled repeatedly got wrong prices published

**Found by:** the tester of the running district, a model, on real processes.

**Symptom:** The marginal plant's agent ran for 0.1 s after each pause of 1 or 2 s. In 19 of 22 plans the price was 1.00 or 0.20
instead of 0.42 to 0.44, and one plan shed 817 kW of load.

**Cause:** A site was slow only if a bid was late. After a pause the agent answers the newest round at once, so no round waited
for it. It was held after 6 rounds of 25 ms, and the others converged around its last bid. The one retry for a lost supplier
ended likewise, since the first quick answer ended its pacing.

**Fix:** Rule 5 of `solve/pacing.py`. A solve remembers the sites that have returned after over 6 missed rounds, and those that it
awaits from its start. Such a site is slow whenever it misses 3 rounds, until it answers quickly or has been silent for 5 s. The
tester's script then gave 0 wrong prices of 3 with either pause, instead of 6 of 6 with 1 s.

**Rejected:** If a quick answer no longer ended slowness, rounds would await only that site, and it could make all others late.

**Cost:** Such a solve took up to 13 s in the script, instead of 2 to 7 s. A site that returns and then stops for good delays a
solve by up to 5 s. A hostile one can prolong a solve by stalling, as it could by delaying its bids.

**Regression:** The tester of this fix, a model, found that such a site stayed slow if it answered in over 200 ms, however long the others
took. Rounds then awaited only it. In one process, a 5 kW site that answered in 210 ms made 30 others of 600 ms late, and a roll took 103 rounds
and 38 s instead of 31 and 19 s. The duration of the 3 missed rounds now counts as its latency, so it must be slower than the others.

**What remained:** If a site's first pause in a solve lasts beyond the grace period, the solve cannot tell it from a dead site. Only a
large supplier then gets a retry, and not in a correction. In one process, the fix left wrong prices in 6 of 8 runs with pauses of 2
or 4 s, and in none of 8 with 1 s; before it, all 16 had some. Remembering stalls across solves was not tried. It would delay
corrections for a site that has since stopped.

**Test:** `tests/market/test_stalling_sites.py`. `test_supplier_that_stalls_beyond_the_grace_period_determines_the_prices` was
expected to fail.

**Closed** by [provisional trades](../provisional-trades.md). Such a plan is not certified, and the next one replaces its trades. That needed one more test of held sites, since this plant is not wide. The test is `test_supplier_that_stalls_beyond_the_grace_period_causes_no_wrong_certificate_or_trade`. A correction without the plant still trades its own interval at the others' costs.
