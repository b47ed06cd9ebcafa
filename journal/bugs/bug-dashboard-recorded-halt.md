# The replay of a halted run showed no halt

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** It said "Nobody needs to act".

**Cause.** The recording lacked the report's halt, and the tile of cases spoke for the whole district.

**Fix.** The last height shows the halt with its cause, and the tile speaks only of flags.

**Cost.** None.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_halt_is_dated_by_the_stall_and_shown_at_the_end_of_a_recording`; `tests/district/test_dashboard.py`: `test_resumed_run_is_followed_and_its_halt_is_recorded`.
