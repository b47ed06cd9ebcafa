# The district's chart labelled estimates as metered

**Found by** the operator tester, a model.

**How it showed.** An interval without readings was drawn as "Metered".

**Cause.** The sum includes the sites' estimates, and the public summary does not say whether it has any.

**Fix.** The series is called "Metered or estimated".

**Cost.** None.

**Test.** The chart's readout in `tests/gateway/test_dashboard.py`.
