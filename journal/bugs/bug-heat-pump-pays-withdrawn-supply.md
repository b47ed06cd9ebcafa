# A working heat pump paid for phantom supply

**Found by:** the credit tester, a model.

**Symptom:** Another site's generator failed, the solve dispatched the heat pump to 0, and it paid 1,123 of
`withdrawn_supply`.

**Cause:** The [rule](bug-phantom-supply-pays.md) assumed that a higher price makes no site supply less, which is false
across markets.

**Fix:** Supply is exempt up to eight times the draw that the site gives up at a scarce price in the other market.

**Test:** `tests/attacks/test_profitable_lies.py`,
`test_heat_pump_that_follows_a_scarce_electricity_price_pays_no_penalty`.

**Cost:** A shell can use that exemption while both markets are scarce.
