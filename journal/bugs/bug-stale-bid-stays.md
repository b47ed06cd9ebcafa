# An outdated bid stayed in the schedule after its agent returned

**Found by:** the history tester, a model.

**Symptom:** The grid's agent restarted in round 2 of a solve. The schedule kept its first bid, had a price of 2.00 and
shed 196 kW, and no solve followed.

**Cause:** An agent asked for a solve only if its row was held, and nothing told it that its published bid was outdated.

**Fix:** Each header names the sites that the last solve lacked (`missed_solve`), and a named agent asks for another. A
request also gives the site its grace period back, without which a slow site would be held for ever.

**Rejected or failed:** Asking at every restart would miss an agent that was only cut off, and would use up the site's
allowance.

**Cost:** Any reader of headers sees which sites dropped out of the last solve. The first schedule is in force, and
traded, until the second is published.

**Test:** `tests/market/test_missed_solves.py`, `test_solve_that_published_an_outdated_bid_is_repeated`.

**Second step:** The repeat corrects the plan, but the first schedule had already traded a whole day at 2.00. So a solve
that has lost a large supplier, and whose prices have changed, is now retried once instead of published, and the retry
awaits that site for 10 s (`list_lost_suppliers`). That delays the first solve without such a site by about 12 s. The
test is `test_no_plan_is_published_without_a_large_supplier_that_returns_within_seconds`.
A supplier that has not bid at all is awaited within the same solve. Retrying there too reported a failed solve whenever
such a site fell silent, which two fault tests of `tests/district` refused.
