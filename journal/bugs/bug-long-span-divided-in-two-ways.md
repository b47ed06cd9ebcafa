# Lost readings of a site on schedule showed as drift, were traded, and paid fees

**Found by** the clients tester, a model.

**How it showed.** A factory followed a schedule with a step, and its meter lost an hour of samples.
- The ledger published 280 kWh of drift and shed an office's load.
- A correction sold a neighbour's load step to the factory, which paid 67 for energy worth 10.
- If the samples resumed within the wait after a quarter-hour, 34 kWh moved into the next interval and paid a fee.

**Cause.** Only the bills divided a long span by the rows. Drift and the projections of a correction spread it
evenly, as did the bills with its last three minutes beyond the interval that they settled.

**Fix.** A long span always waits for the bill of its last interval. Until then, drift and the projections of
sites, check meters and the grid's meter divide it with the bills' own function (`span_shifts.py`).

**Second fix.** A span of at most 18 minutes with an end within 3 minutes of its boundary was still spread evenly,
which moved up to 3 minutes of a step in the schedule. It is now divided too if it is an *outage*: over 2 minutes,
and over twice as long as its predecessor in the same interval. A meter with a constant period has none.

**Failed attempt.** Dividing every span of over 3 minutes that misses its boundary by over 5 s passed that
test. But with meters that sign 20 s after each quarter-hour, every bill then had the schedule instead of the
metered energy, and 1.31 of the feeder's gap was in doubt after 16 intervals, instead of 0.001.

**Limit.** A row is a mean. If a correction changes a site's row in an interval that a long span covers in
part, the bill fills that part at the new mean, although the site changed its power only from the correction on.

**Cost.** The bill before a long span's end is estimated, and the next one corrects it. A limit meter's long span
is divided again for each projection until it is billed.

**Tests.** `tests/market/test_lost_readings.py`. Its random halts and outages also check for a `silent_premium`.
