# A correction that was revised in an interval's last 3 s ended the agents

**Found by** the history tester, a model. Under load, 19 agents exited at two consecutive quarter-hours.

**Cause.** Each revision set the correction's start to 3 s after its block. Only the opening and a revision for drift checked the time that was left, but a stage of
on/off decisions and a withdrawal did not. The agents built a problem for a negative rest of the interval, and the solver's error ended them.
A block at the very first millisecond of the next interval could also still revise the correction.

**Fix.** `plan_correction`, through which every revision goes, starts at most 5 s before the interval's end, and a correction times out with its interval.
An agent skips a request whose start is outside its interval, and a round in which its solver fails. An error of a site's own optimizer still stops its agent.

**Rejected.** Failing a correction that needs a revision in its last 8 s would also lose its other 95 intervals. A start in the past is what any slow correction has, and billing cancels what it sold for the delay.

**Cost.** None measured.

**Tests.** `tests/market/test_interval_end_corrections.py`.
