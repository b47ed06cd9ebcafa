# `site status` stays healthy after a refused input

**Found by:** a known issue of 0.4.0.

**Symptom:** After a refused forecast, `site status` printed the cause, but said "healthy" and exited 0, so a monitor missed it.

**Cause:** Health follows from `problems` alone, and a refusal went only to `input_errors`.

**Fix:** A refusal is the problem `input_refused` until the next accepted input of its kind. Except for a forecast it also ends after 15 minutes, since one mistyped override would otherwise leave the site unhealthy indefinitely.

**Test:** `tests/deployment/test_refused_inputs.py`, for every kind.

**Cost:** A monitor now alerts on a mistyped input. A restart forgets the refusal.
