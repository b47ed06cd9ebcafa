# Sites that break no rule prolong a solve

**Found by:** the project's own records ([containment.md](../containment.md)).

**Symptom:** With rounds of 400 ms, 24 of 30 sites that join one by one (`join_in_turn`) keep a solve open for 33 s instead of 9 s. Earlier runs with 40 attackers took up to 58 s.

**Cause:** A site may join until the solve is overdue, and each new bid starts the convergence again.

**Fix:** After a quarter of its timeout, a warm solve admits a site's first bid only in a grace period, or if the site is known to be slow. The attack above then ends before the solve is overdue.

**Cost:** An honest agent that reconnects later than that is held. It then asks for another solve, as it would have after a solve of ordinary length.

**What remained:** Sites that have bid can still delay or withhold later bids until the solve is overdue, as a slow site does. [Drift shortens such a solve](bug-slow-site-delays-drift.md).
No rule can tell them from an honest slow site. Not awaiting them would publish prices that such a site has not answered, and a later deadline would break the promised 60 s. The overdue plan trades at its prices, which with rounds of 1.5 s
were up to 72% off in 16 hard districts. [Its repeats](bug-overdue-prices.md) correct the prices, but not those trades.

**Test:** `tests/attacks/test_attacks.py`, `test_sites_that_join_in_turn_do_not_make_a_solve_overdue`.

What remains is shown by `test_site_that_delays_its_bids_does_not_make_a_solve_overdue`, which was expected to fail.

**Closed** by [provisional trades](../provisional-trades.md). The delay remains, but the overdue plans move no money. `test_cold_solve_beside_a_slow_site_certifies_no_wrong_plan_and_trades_at_no_wrong_price` compares every site's trades with those of a punctual run.
