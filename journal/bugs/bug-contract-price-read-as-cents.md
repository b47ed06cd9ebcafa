# `EUR contract/kWh` was read as cents

**Found by** the sites tester, a model, in the fixes of the profile readers.

**How it showed.** The ledger published 0.003 instead of 0.30.

**Cause.** To accept `EURct`, the pattern had lost its word boundary.

**Fix.** The unit needs a boundary, a currency prefix or a capital letter.

**Cost.** None.

**Test.** `test_unit_in_the_name_of_a_price`.
