# A supplier of heat shed its own heat load under local control

**Found by:** the clients tester, a model, from the code. A tester of its fixes repeated it on real agents.

**Symptom:** After a day without a schedule, a site with a 450 kW boiler repeated a supply of 325 kW. Its own load had risen
to 200 kW, and got 125. A thermal zone cooled down in the same way.

**Cause:** The repeated supply was tracked whatever that cost.

**Fix:** The curtailable loads and the zones are planned first, with a shortfall of the supply priced just above the site's
dearest source. The other devices then track the supply.

**Rejected:** The price alone would drop a supply that needs a store or a ramp, since that costs more than any source.

**Cost:** A supplier's local plan takes two solves. In 6 of 491 generated and random suppliers, the fixed set-points of the
loads lost more supply than their gain explains, since a zone no longer makes room for a store or a ramp.

**Test:** `tests/site/test_local_heat.py`, `test_supplier_serves_its_own_load_first_and_supplies_the_rest`.
