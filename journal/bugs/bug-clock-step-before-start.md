# Before the district's start, any step ahead was followed at once

**Found by** the storage tester, a model.

**How it showed.** An hour before `start`, a shared step of 30 days that lasted 4 s put the ledger 30 days ahead.

**Cause.** A step from an impossible time is followed at once, and every time before `start` counted as impossible. Agents and meters had the same mistake.

**Fix.** A time is impossible only if it is over a year before `start`, or before the time that `clock.json` has recorded.

**Cost.** A first boot with a clock that is months behind holds the correction until the validators confirm it.

**Test.** `tests/health/test_guarded_clock.py`, `test_step_ahead_is_ignored_before_the_districts_start`.
