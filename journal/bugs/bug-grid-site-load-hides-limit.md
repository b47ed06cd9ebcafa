# The grid site's own load hid the import limit

**Found by:** the solves tester, a model.

**Symptom:** With 400 kW of load at the site of the grid connection, the import reached 1,110 of 1,000 kW without a
correction.

**Cause:** The site declared its whole contract, but the ledger compares that with the site's meter, which shows the
import less the site's own load.

**Fix:** The site declares the limits of its meter: the contract, less what its other devices are planned to use.

**Cost:** A validator's operator who knows the contract can derive the planned net draw of those devices. A deviation of
that load is on no meter of the district, so no correction sees it.

**Test:** `tests/market/test_imposed_limits.py`,
`test_correction_keeps_the_contract_of_a_grid_site_with_devices_of_its_own`.
