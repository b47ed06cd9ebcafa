# A returned grid agent passes its limit in a correction

**Found by:** the tester of the correction fixes, a model.

**Symptom:** The grid connection's agent missed one correction and answered the next in the same interval. The mean import was 1,189 kW under a contract of 1,000 kW. If the first correction had lowered the import, the agent offered too little instead.

**Cause:** A regression of [answering from the tariff](bug-silent-grid-blocks-feeder-relief.md). The offer changed the row, but not the agent's set-points. The agent took the difference for power of its own devices, which does not count against the contract.

**Fix:** A site whose only electrical devices are grids in service has no such power.

**Open:** With other electrical devices, the agent cannot tell the offer's change from that of its own earlier corrections. It would have to store the mean of its last own plan. A `max_supply_kw` at the contract's limit still bounds the import.

**Tests:** `tests/market/test_correction_grid_limit.py`, `test_returned_grid_agent_keeps_the_limit_after_its_offer_has_changed_its_row`; and `test_returned_grid_agent_with_its_own_load_keeps_the_limit`, expected to fail.
