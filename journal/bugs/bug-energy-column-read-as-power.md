# A column named `kWh` only warned, and was 4 times off

**Found by** a reading of the project's own records.

**How it showed.** `Load (kWh)` with quarter-hourly rows was planned as kW.

**Cause.** The check was a warning.

**Fix.** A load or limit whose name has an energy unit, `MW` or `[W]` is refused until `units` declares it. With a `scale_kw` other than 1, which may be the conversion, it still warns. Hourly kWh are kW, and pass.

**Cost.** Such a file needs a declaration.

**Test.** `test_load_whose_name_has_another_unit_must_declare_it` in `tests/scenario/test_profiles.py`. The test of the warning now uses a scale of 4.
