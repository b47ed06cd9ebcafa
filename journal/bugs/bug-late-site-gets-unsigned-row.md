# A certified plan gave a late site a row that it had not signed

**Found by:** The reviewer of the changes for slow sites, a model, with 14 sites in simulated time.

**Symptom:** With its smallest site 3 s late, 6 of the district's 21 plans lacked that site's bid, and all six were certified. The signed row followed 4 s later.
Two of the reviewer's stressed districts also cut such a site's fallback. And each correction was called infeasible while the only site that could relieve the limit was known to take 3 s.

**Cause:** Four paths treated a slow site as a silent one.

1. Only a first solve or a repeat awaited a [detached site](../../docs/solve-rules.md#detached-sites) beyond `grace_ms`, and a repeat gives way to any trigger.
2. The solve that a held site asked for did not await it either, unless it was a denier. Only that solve's repeat did.
3. A release cut the fallback of every held site. That included a detached one, whose signed bid it replaced.
4. A correction did not await the large slow sites of the last solve, and did not record those that it had found.

**Fix:** Every solve awaits a detached site's missing or outdated bid. Any missing site that has asked for a solve is awaited, which made the state of an unmeasured latency needless. No lagging site's fallback is cut. Corrections await and record large slow sites, except the grid connection, whose offer answers.

| Option | Result |
| --- | --- |
| Publish at once, but as provisional, and let the repeat give way to nothing | Reasoned. The row is still unsigned, and a repeat that cannot give way delays drift. |
| Wait for the first bid only, and publish an outdated one | Reasoned. The honest site is then a denier whose row has changed, so it pays a surcharge. Its first renewal is sent before its first bid arrives, so waiting for that usually adds one search of the others. |
| **Wait for both** | Chosen. |

**Cost:** `benchmarks.slow_sites --congested --first-seed 41`, in simulated time, with the first three parts of the fix:

| Options | Until a schedule before, p50 / slowest | After | Solves before | After |
| --- | --- | --- | --- | --- |
| `--site-faults late-site --sites 40 --seeds 8` | 1.2 / 2.6 s | 4.3 / 6.0 s | 62 | 41 |
| `--sites 100 --seeds 6` | 2.1 / 5.4 s | 3.4 / 10.2 s | 44 | 29 |

The earlier times end before the late site has its row. The shares of certified triggers and of the time spent solving did not rise or fall by more than 2 points.
Any small site can now delay each search by 10 s instead of 2 s, and one that only asks for solves can do so once in five minutes. Beside such a site, a grid connection's requests beyond its allowance waited up to 13 to 24 s in eight runs, since their pause follows the last solve's length. A site that needs three renewals of 9 s delays a plan by 27 s. Beside a large site that takes 3 or 7 s, a correction took 13 or 29 s.

**What remains:** The solve in which a site first takes over 2 s sees the same blocks as if that site had stopped, and holds it. A solve also cannot wait beyond its search deadline; its plan is then provisional.

**Tests:** In `tests/market/test_detached_sites.py`, `test_every_plan_has_the_signed_row_of_a_site_that_is_known_to_be_slow` and `test_solve_that_a_held_site_asks_for_awaits_it`.
In `tests/market/test_slow_sites.py`, `test_certified_plan_gives_a_small_slow_site_a_row_that_it_has_signed`, `test_scarce_price_cuts_no_fallback_of_a_small_slow_site` and `test_correction_awaits_the_slow_site_that_alone_can_relieve_the_limit`.
