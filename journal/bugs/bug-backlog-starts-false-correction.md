# The oldest part of a backlog started a correction

**Found by:** By the history tester, a model.

**Symptom:** After a halt of 10 minutes, a correction cut a site's load for an overload that had ended minutes earlier.

**Cause:** A backlog arrives in flights of 48 readings, and the last span of the first flight counted as the limit meter's present power.

**Fix:** A block with several readings of a limit's meter that all end over 15 s before it suspends that limit's corrections for 3 s, or until a recent reading. Ignoring every old reading would have left a meter with a slow clock, or one that falls silent, without corrections.

**Test:** `tests/market/test_correction_backlog.py`.

**Cost:** One comparison for each block with readings. A correction after a backlog that stops comes up to 3 s later.
