# A grid connection paid rent on its own generator's supply

**Found by:** the tester of the grid connection's offer, a model.

**Symptom:** A site imported its whole contract of 500 kW at 0.20 per kWh, and generated 200 kW at 0.50, which set the
price. It paid rent on 700 kW, so it kept 0.20 for power that had cost it 0.50. At its export limit, it likewise paid
rent on its own load.

**Cause:** Rent was due up to the tariff's limit. That is [the limit of the site's meter](bug-grid-site-load-hides-limit.md),
which includes its other devices' power.

**Fix:** The tariff states that power as `own_flows_w`, and the rent is on the rest.

**Cost:** Such a tariff is 768 bytes longer, and an estimate has two more columns. A validator's operator sees that power
without knowing the contract, so it is stated only where it has the direction of the site's row.

**Limit:** The power is that of the site's [published bid](bug-own-generator-billed-as-peak.md). No meter shows its deviations.

**Tests:** `tests/market/test_grid_offer.py`: `test_grid_connection_pays_no_rent_on_its_generators_supply` and the two
tests after it.
