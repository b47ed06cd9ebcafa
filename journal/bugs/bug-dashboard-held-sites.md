# Held sites were not shown

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** With two of four agents silent, the page said "Nobody needs to act".

**Cause.** It showed only whether its own site was held, and the others' names needed every row.

**Fix.** A schedule's totals name the first 16 held sites, and a notice lists them. Sites that have left no longer count as held.

**Cost.** A few bytes in a schedule's summary.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_held_sites_are_named_and_the_drift_has_its_time`.
