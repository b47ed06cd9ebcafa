# The unit of an unused column multiplied the load by four

**Found by:** By a further equipment tester, a model, after the second fix.

**Symptom:** `Time;load;Energy;Unit` with `kWh` stored four times the load.

**Cause:** A unit that named no column went to the only used one.

**Fix:** A column of units belongs to an unused column of numbers before it, and each of several to the one before it. Any other unit without a column is refused if the file has several columns of numbers.

**Test:** `tests/deployment/test_several_senders.py`.

**Cost:** Such a file, and one whose column `Unit` has labels, needs a declaration of its `units`.
