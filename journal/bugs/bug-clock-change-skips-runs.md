# The spring clock change drops runs without a warning

**Found by** the tester of the live agent, a model.

**How it showed.** A kiln with 450 minutes in 22:00 to 06:00, and a boiler with 30 kWh in 02:00 to 03:00, got 0 instead of 780 kWh.

**Cause.** An empty window, and one shorter than its run, were dropped before the code that warns.

**Fix.** Such a window ends as much later as its run or energy needs. Keeping every window's length would move deadlines that need not move. A run that the next day's window leaves no room for is warned of.

**Test.** `test_window_that_a_clock_change_shortens_gets_its_energy` and `test_batch_that_a_short_day_cannot_hold_is_warned_of`.

**Cost.** Once a year, such a run ends up to an hour after `window_end`.
