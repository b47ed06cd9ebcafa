# A returned grid agent passed its limit in a correction

**Found by:** the tester of the correction fixes, a model.

**Symptom:** The grid connection's agent missed one correction and answered the next in the same interval. The mean import was 1,189 kW under a contract of 1,000 kW. If the first correction had lowered the import, the agent offered too little instead.

**Cause:** A regression of [answering from the tariff](bug-silent-grid-blocks-feeder-relief.md). The offer changed the row, but not the agent's set-points. The agent took the difference for power of its own devices, which does not count against the contract.

**Fix:** The agent takes its mean from its own last correction in that interval, or else from its set-points, and not from the ledger's row. Both survive a restart.

**Failed attempt:** Assuming no such power helped only a site without other electrical devices.

**Cost:** None.

**Test:** `tests/market/test_correction_grid_limit.py`, `test_returned_grid_agent_keeps_the_limit_after_its_offer_has_changed_its_row`, with own devices, shifts and restarts.
