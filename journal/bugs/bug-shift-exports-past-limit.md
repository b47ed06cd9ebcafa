# A shift made the schedule export past the grid's limit

**Found by:** the solves tester, a model.

**Symptom:** With `max_export_kw = 0`, the members' rows exported 93 kW for six intervals.

**Cause:** The connection carries its own row and the shift. It leaves room for the shift as a margin, but a margin
cannot exceed the limit, and a retry removes it.

**Fix:** A balanced solve whose shifted rows pass the contract, in either direction, is retried without the shift in
those intervals.

**Rejected or failed:** Clipping the shift to the limit would stop all repayment in a district that imports much and may
not export.

**Cost:** One more solve in such cases, and that drift is carried or written off.

**Test:** `tests/market/test_imposed_limits.py`, `test_shifted_rows_keep_the_grid_contract`.
