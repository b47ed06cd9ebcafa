# The agent of a site that had left switched its equipment off

**Found by:** the operator tester, a model.

**Symptom:** A freezer got 0 kW for 24 hours, and the status was healthy.

**Cause:** The ledger holds a leaver's row at 0, and the agent followed it. A running agent never read the changes of the
district.

**Fix:** The agent reads the roster whenever a header shows a change, and adopts no row that is held at 0 before it has. It
stores the interval of its exit, plans locally from then on, and reports `site_left`.

**Cost:** Each agent makes one read per change. What a leaver's flexible loads draw is billed as a deviation, as its fixed
loads always were.

**Test:** `tests/deployment/test_live_changes.py`, `test_site_that_has_left_never_follows_its_row_of_zero`.
