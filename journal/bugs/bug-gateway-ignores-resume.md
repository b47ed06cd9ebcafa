# A gateway ignored a resumed run

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** It showed nothing new until it was restarted.

**Cause.** A recording was final, and the old report stayed while the run went on.

**Fix.** A resumed run removes the old report, and a gateway goes from recording to live and back.

**Cost.** A resumed run that is interrupted has no report, like any other interrupted run.

**Test.** `tests/district/test_dashboard.py`: `test_resumed_run_is_followed_and_its_halt_is_recorded`.
