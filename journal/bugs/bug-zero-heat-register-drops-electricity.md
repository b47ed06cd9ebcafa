# The first heat value dropped measured electricity

**Found by** the bills tester, a model.

**How it showed.** A meter's heat registers had only read 0, and then showed their value. 150 kWh of
electricity were not billed as energy, and a rollback of 2,000 kWh in the same reading raised no flag.

**Cause.** One market without a base made the reading the new base of all four registers.

**Fix.** If the other market has a value, only the market that read 0 gets a new base. The reading is then
judged like any other.

**Cost.** None.

**Test.** `test_first_heat_value_leaves_electricity_billed_and_checked` in `tests/market/test_honest_meters.py`.
