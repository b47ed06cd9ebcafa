# A joiner paid for the time before its first reading

**Found by** the operator's tester, a model.

**How it showed.** Behind a shared limit, a site was approved at 02:00, and its meter began at 23:00. It paid 10,250 as `unmetered`, although the manual bills a joiner from its first reading.

**Cause.** Its installation starts at the approval, and every estimated interval of a site with a row was charged, even with a row of 0.

**Fix.** Before the first reading of the installation with which a site has joined, a row of 0 pays no `unmetered`. Moving the installation's start instead would give a joiner that trades without a meter its energy for nothing.

**The flag.** Such a site was also flagged `meter_silent` after two hours. It now has a day, unless it trades. From then on the flag is true and needed: the final runs wait for its meter, and nothing else would show a member that never starts it.

**Test.** `tests/membership/test_shared_limit.py::test_joiner_pays_nothing_before_its_first_reading`.
`test_joiner_without_a_row_is_not_flagged_in_the_day_before_its_first_reading` in `tests/membership/test_recorded_registers.py`.
