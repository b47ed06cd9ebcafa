# `site savings` counted hours twice

**Found by:** the clients tester, a model, from the code. A tester of its fixes repeated it on real agents.

**Symptom:** A site whose first schedule came 30 minutes before the end of a district's day had two days that began 30 minutes
apart. "All" showed a saving of 48 for a daily saving of 24.

**Cause:** The first plan in each day of the district was stored, and each covers 24 hours.

**Fix:** A plan is stored only once the previous one has ended. Of overlapping plans from earlier releases, the later is listed.

**Cost:** After a late plan, the following days begin at its time of day.

**Test:** `tests/site/test_savings.py`, `test_listed_days_do_not_overlap`.
