# A Windows-1252 header got a message about delimiters

**Found by** the files tester, a model.

**How it showed.** `Preis €/MWh` gave "no CSV header".

**Cause.** Invalid bytes were replaced, so the name matched nothing.

**Fix.** A name that differs from a requested one only by such bytes gets the advice to save as UTF-8. No other encoding is tried.

**Cost.** None.

**Test.** `test_used_name_in_another_encoding_says_so` in `tests/scenario/test_profiles.py`.
