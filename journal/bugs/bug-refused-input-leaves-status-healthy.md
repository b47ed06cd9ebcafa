# `site status` stays healthy after a refused input

**Found** as a known issue of 0.4.0.

**How it shows.** After a refused forecast, `site status` prints the cause, but says "healthy" and exits 0, so a monitor misses it.

**Cause.** Health follows from `problems` alone, and a refusal goes to `input_errors`.

**Still open.** No fix was tried. A refusal lasts until the next accepted input of its kind, so as a problem it also needs an end: one mistyped override would otherwise leave the site unhealthy indefinitely.

**Test.** `test_refused_forecast_is_a_problem` in `tests/deployment/test_refused_inputs.py`, an expected failure.
