# `c€/kWh` and units in camel case were ignored

**Found by:** the clients tester, a model

**Symptom:** A price was 100 times too high, and `consumptionKWh` four times too low.

**Cause:** The patterns lacked `c€`, and needed a word boundary before each unit.

**Fix:** `c€/kWh` is converted. A load's or a price's name with such a unit within a word must declare its `units`.

**Test:** `tests/scenario`, `test_unit_in_the_name_of_a_price` and
`test_load_whose_name_has_another_unit_must_declare_it`

**Cost:** None.
