# The savings' baseline overloaded the grid connection for free

**Found by:** a review of the project's own records, by a model.

**Symptom:** In a simulated park whose connection is full, 18 of 20 members seemed to lose by cooperating.

**Cause:** Alone, each member imported at the tariff, although their sum did not fit the connection. The district's plan paid
for the generation or shedding that made it fit.

**Fix:** In an interval in which the lone plans would overload the connection, they pay its congestion price and receive the
same rent. So the excess costs what the district's marginal relief costs.

**Failed attempt:** Adding the congestion price in `compare_costs`, which `site savings` also uses. There the tariff is the
user's own alternative, and a district price above it need not be congestion: that would hide a real loss. The command
keeps showing the surcharge apart.

**Test:** `tests/simulation/test_savings_baseline.py`.

**Cost:** None measured.
