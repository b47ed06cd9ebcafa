# Two slow sites failed a feasible solve

**Found by** the plans tester, a model, on real processes.

**How it showed.** The grid's agent took 2.5 s and a 10 kW kiosk's 1.9 s. A drift solve failed as `unconverged`, and its retry timed out.

**Cause.** 76 quick rounds without the grid's bid drove the prices to their maximum. The kiosk's bid then began pacing, and only the start of pacing could restart the search.
In paced rounds, the grid's first bid could also be too few rounds late to count as slow.

**Fix.** A large site's first bid restarts a search that others already pace, whether or not that site counts as slow. Once large sites set the pace, only the first bids of further large sites restart it, so no site can repeat that.

**Failed attempt.** With one restart per solve, a slow boiler used it up, and a slower grid connection gave a price of 0.48 against a tariff of 0.30.

**Cost.** A solve with two large slow sites can take some rounds longer.

**A late retry's prices.** With an infeasible shift, an outage and four sites that take 2.4 to 4.5 s, the retry was overdue after two answers. It published 0.52 against a tariff of 0.20, while the grid connection had room and bid
that tariff. An overdue price now moves back as far as the grid connection's last bid, its tariff and the solve's first price all agree (`solve/overdue_prices.py`). The first price is included so that a lying grid connection
cannot set a price; it can only keep an overdue solve at the old one. Limiting only the published prices left 0.38 in a later plan, whose repeat had resumed the overshoot. A price that has moved too little, and any price of heat,
[can still be inaccurate](bug-prolonged-solve.md) in an overdue plan.

**Test.** `test_search_restarts_for_a_large_slow_site_while_a_small_one_paces` and `test_late_retry_beside_four_slow_sites_has_accurate_prices`.
