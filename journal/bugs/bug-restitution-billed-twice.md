# A ruling charged the liable site for a neighbour's late readings

**Found by** the money tester, a model.

**How it showed.** Both paid 60 for the same energy.

**Cause.** The ruling took the feeder's whole gap, including the part that awaited readings.

**Fix.** A ruling on a gap with estimates is provisional. The gap stays in doubt until no estimate is left, and then amends the restitution. A first version bounded that by the `correction` lines, and missed the energy that a late reading moves into its own interval. Delaying the whole restitution would have let an accomplice postpone it.

**Cost.** The liable site pays first, and is refunded when the readings arrive.

**Test.** `tests/market/test_returned_money.py`: `test_restitution_excludes_the_energy_that_late_readings_bill`.
