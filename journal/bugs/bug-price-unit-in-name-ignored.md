# `price_ct/kWh` was not converted

**Found by** the files tester, a model.

**How it showed.** All prices were 100 times too high.

**Cause.** The pattern needed a word boundary, which an underscore is not.

**Fix.** The pattern accepts any prefix, and `GBp`. A price's name with `MWh` or a cent unit in another spelling is refused until `units` declares it.

**Cost.** None.

**Test.** `test_unit_in_the_name_of_a_price` in `tests/scenario/test_profiles.py`.
