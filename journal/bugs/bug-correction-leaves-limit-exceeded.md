# Corrections left a limit exceeded without saying so, and without using all flexibility

**Found by** the reader of the project's history, a model.

**How it showed.** A feeder's limit fell from 1,000 to 300 kW after five minutes of an interval. The correction was published at
over 400 kW, and every status was healthy. After a step of 700 kW, a depot that could stop 400 kW still drew 25 kW. A step 15 s before an interval's end got no correction.

**Cause.** The retry of an infeasible correction asked for 15/16 of the relief in reach, and then gave the limit up for the
rest of the interval. Only the retried failure named the limit, and no status shows such a failure. No correction opened in the last 13 s.

**Fix.** The first retry asks for 255/256; its price and its rounds did not rise in eight runs. The limit is corrected again 10 s later, and that solve
fails for good, so the statuses name it and its excess. Corrections open until 8 s before the end.

**What no rule can change.** Energy that has flowed cannot be taken back, so some lowered limits are out of reach. Publishing nothing then would keep
the rows in force, which pass the limit by more: 1,000 instead of 405 kW here. The test that allowed only that was replaced. A step that no meter has shown
before the last 8 s stays uncorrected.

**Cost.** One more failed solve per five minutes while a limit is out of reach.

**Test.** `tests/market/test_missed_limits.py`, the first three tests.
