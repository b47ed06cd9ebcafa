# A minority of slow clocks set an agent's time

**Found by** the storage tester, a model.

**How it showed.** Two of five validators were 30 minutes slow, and a third was stopped. An agent with a correct clock went back 30 minutes, and issued an earlier interval's set-point. A meter's readings were rejected.

**Cause.** A client took the median of the raw clocks that answered, of which a minority of all validators can be half.

**Fix.** A status report also has the validator's skew from the district's time, and the client subtracts it.

**Option that was dropped.** Reporting only the district's time. After a true step of all clocks it lags by an exchange of statuses, and a client polls at just that moment, so it would undo the step until its next poll. Clocks on which most of all validators agree are therefore still taken as they are.

**Test.** `tests/client/test_confirmed_time.py`, `test_client_leaves_its_clock_only_for_the_median_of_all_validators`.
