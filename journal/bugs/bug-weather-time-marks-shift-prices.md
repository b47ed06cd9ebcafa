# One sender's declared format shifted another's file

**Found by:** The tester in the role of an energy manager and the protocols tester, both models.

**Symptom:** With the `time_marks = "end"` that a weather service needs, a price file with the columns `start` and `end` was read an hour early. A declared zone or unit overrode a stated one likewise.

**Cause:** One table served all senders, and came before what a file states.

**Fix:** In an agent's table, the file's own marks, zone and units come first. A file with a plain `timestamp` states nothing, so a solar array has its own `time_marks`, for the files with its irradiance.

**Test:** `tests/deployment/test_several_senders.py`, `test_what_a_file_states_comes_before_the_declared_format` and `test_time_marks_of_the_weather_shift_no_other_file`.

**Cost:** One more config key. A config with `forecast.time_marks` for the weather alone must move it.
