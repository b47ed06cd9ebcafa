# A generator that returns stays idle while its limit is given up

**Found by** a model that traced a further failed correction in a scenario's transcript. It was not run on real processes.

**How it shows.** A load of 800 kW is behind a limit of 500 kW, and a generator of 400 kW returns from an outage one minute into an interval. Its set-point stays 0 for over four more minutes. The interval's mean then passes the limit by 45 kW, although 400 kW from the return on would have kept it.

**Cause.** A correction has failed just before, so the limit is given up for five minutes. `reopen_limits` ends that for a site that was missing, but not for one whose device returns. The solve that the site requests plans only the later intervals.

**Fix.** A site's request marks the given-up limits on its path, and the grid connection's marks all. They are reopened once no solve is open and no other correction is due.
If a request reopened them at once, a member could keep an infeasible limit blocking the correction of another. The rule also covers a new forecast, or the end of an override.

**Cost.** While a limit is overloaded, each request behind it can cause another failed correction, within that limit's allowance.

**Test.** `test_generator_that_returns_relieves_an_overloaded_limit_within_60_s` in `tests/market/test_late_solves.py`, and the test after it.

**The transcript.** The raised price limit adds a round to two earlier solves, which shifts the corrections by 0.1 s. That decides whether one of them finds 1 kW of further relief or fails. The bills are the same.
