# A field that the agent does not use refused a charger's message

**Found by** the protocols tester, a model.

**Symptom.** A frequency in `Hz` had all meter values refused, so 100 kW at a limit of 30 kW went unnoticed.

**Cause.** Whole calls were validated against the library's schemas.

**Fix.** Only the fields that a handler names are checked, and a malformed sampled value is skipped. Three refusals of one action in a row are a problem.

**Test.** `test_unused_fields_a_placeholder_id_and_inlet_values_hide_no_power` in `tests/chargers/test_quirks.py`.

**Cost.** None.
