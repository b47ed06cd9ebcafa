# A placeholder in a forecast's past rows was planned for the next day

**Found by:** the operator tester, a model.

**Symptom:** 44 intervals were published at 3,999 kW instead of 400.

**Cause:** A forecast that ends within the plan is completed with the day before, which included the file's past rows,
whatever they held.

**Fix:** A code of nines, such as -999 or 9999.9, or 1e9, counts as unknown in a past row, unless a later row has it too.

**Closed by a setting.** No rule can recognize a plausible number such as 0. A night's tariff or solar power that is sent at 06:00
has the same rows: one value until now, and others from then on. A refusal would reject those files every morning. So
`missing_values` declares such numbers, and the status warns whenever past rows fill the plan. An undeclared 0 is data.

**Failed attempts:** Ignoring all past rows lost the daily shape of a file that covers today. Ignoring those outside the range
of the later rows [lost a night shift](bug-night-rows-not-repeated.md), and was undone. A refusal by ratio cannot work
either: the placeholder was 10 times the later rows, and the true night shift 12 times.

**Test:** `tests/deployment/test_forecast_updates.py`, `test_placeholders_in_past_rows_are_not_planned`.
