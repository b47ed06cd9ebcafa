# Merged vehicles cost more than the optimum

Open. With more than 16 different vehicles at one time, an `ev_fleet` plans groups whose members take fixed shares. A group can use only the intervals that all members have, at the rate of its slowest.
Its rows are divisible, but the plan is not within 0.1% of one with a variable for each vehicle, and a certificate does not show it. docs/depots.md has the figures, and `fleet.md` the options that were measured.
Near the fleet's limit, the lost intervals can also make a plan lack energy that the exact one has.

`tests/fleet/test_fleet.py::test_plan_costs_as_little_as_with_a_variable_for_each_vehicle[night-60]` is expected to fail.

Untried: split a vehicle's power between two groups of neighbouring durations, which removes the first-order loss from unequal needs; or eliminate each vehicle's one row before the banded
factorization, which would make the exact model about as costly as a dense system of 96 rows.
