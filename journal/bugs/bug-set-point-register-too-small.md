# A set-point register could be too small for its device

**Found by** the trial of a hub's setup, a model.

**Symptom.** `site init` accepted it, and larger set-points were cut to the register's range.

**Cause.** Nothing compared the range with the rating.

**Fix.** The config is refused if the range does not include a constant rating. A rating that is a column, or a scale factor in the device, is not checked.

**Test.** `test_table_that_cannot_control_its_device_is_refused` in `tests/equipment/test_site_tables.py`.

**Cost.** Such a config must be edited before the agent starts.
