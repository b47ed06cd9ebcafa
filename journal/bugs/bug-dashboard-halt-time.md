# A halt was dated by the last block

**Found by** a tester of the dashboard, a model, in Chromium.

**How it showed.** When an idle ledger lost its quorum, the page gave a time that was minutes too early.

**Cause.** It used the last block's time.

**Fix.** It uses the start of the stall that f + 1 validators report. With fewer reports it says that the time is the last block's.

**Cost.** None.

**Test.** `tests/gateway/test_dashboard_figures.py`: `test_halt_is_dated_by_the_stall_and_shown_at_the_end_of_a_recording`.
