# A batch runs again after its duration is edited

**Found by** the tester of a business park, a model.

**How it showed.** After the day's run, a longer `duration_minutes` scheduled the oven again in the same window.

**Cause.** The run's start was derived from its end and the edited duration, which moved it out of the window.

**Fix.** An edit converts the stored state, so that a complete run keeps its start.

**Test.** `test_complete_run_satisfies_its_window_after_an_edit`.

**Cost.** None.
