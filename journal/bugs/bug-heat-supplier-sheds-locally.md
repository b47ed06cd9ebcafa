# A supplier of heat shed electric load under local control

**Found by:** a tester of the sites' fixes, a model.

**Symptom:** After a day without a schedule, a site with a boiler got only the 200 kW of its last row for a load of 500
kW. A restart did not help.

**Cause:** The [fix of local control](bug-local-control-repeats-shedding.md) tracked the old row in both markets,
whatever that cost.

**Fix:** Only the intervals in which the row supplies heat are tracked, and only in that market.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`, `test_supplier_of_heat_sheds_no_electric_load_under_local_control`.
