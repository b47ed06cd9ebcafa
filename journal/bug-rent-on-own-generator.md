# A grid connection pays rent on its own generator's supply

**Open.**

**Found by:** the tester of the grid connection's offer, a model.

**Symptom:** A site imported its whole contract of 500 kW at 0.20 per kWh, and generated 200 kW at 0.50, which set the
price. It paid rent on 700 kW, so it kept 0.20 for power that had cost it 0.50.

**Cause:** Rent is due up to the tariff's import limit. That is [the limit of the site's meter](bug-grid-site-load-hides-limit.md),
which includes its other devices' supply.

**Why it is open:** No fix has been tried. Margins, corrections and the offer need the meter's limit, so the rent needs a
second one in the tariff.

**Test:** `tests/market/test_grid_offer.py`, `test_grid_connection_pays_no_rent_on_its_generators_supply`, which is
expected to fail.
