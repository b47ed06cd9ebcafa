# A site that curtails to 0 pays `unmetered`

**Found by:** the money tester, a model, on four validators.

**Symptom:** A depot whose register updates every 10 s kept its row of 0, sent every reading, and paid 65.00.

**Cause:** The last of several equal readings was dropped as a repeat of a slow register, so both intervals beside it were interpolated.

**Fix:** A value is no repeat if the kept reading before it is a sample age older. The register has updated between them, so that value is as current as a changed one.

**Test:** `tests/final_run/test_unconfirmed_energy.py`.

**Second fix:** A register that updates less often than each interval is always interpolated, and so always paid. An interval is now excused if the valid readings around it are at most one sample age and two intervals apart.
Excusing every interpolated interval of such a meter would have made a day's silence free.

**Cost:** Such a site can draw in a priced interval and idle in the next without paying, since an honest one has the same readings. The district decides that when it approves the card.
