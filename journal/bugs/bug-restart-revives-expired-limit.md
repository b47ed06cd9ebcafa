# A restarted agent revived an expired limit

**Found** by the equipment tester, a model, in random runs with kills of the agent.

**How it showed.** Two vehicles had 100 and 15 kW of 120, and their fallbacks of 60 once the agent had been down beyond `profile_lifetime_s`. It returned and sent 100 kW at once. That made 160 kW until the other charger accepted, or for the rest of the lifetime after a second crash.

**Cause.** The saved limit is the highest that may be in force, but the allocation took it for one that is, so renewing it seemed to raise nothing.

**Fix.** After a restart or a lost link, a limit counts at its highest for the others' room, and as 0 for its own renewal. The fallback is no lower bound, since an unexpired limit may be below it.

**Test.** `test_restarted_agent_raises_no_limit_before_the_others_have_yielded` in `tests/chargers/test_uncertain_limits.py`.

**Cost.** After a restart, a vehicle can get less, or pause, until the other chargers have accepted their limits.

**Still open.** Limits are saved each second, and none waits for the disk. If the agent crashes between a rise and its save, and returns before that limit expires, the others leave too little room until that charger accepts its next limit. Counting each charger's rating instead would stop the fleet at every restart, and for a whole lifetime beside unreachable chargers. `test_restarted_agent_leaves_room_for_a_limit_that_rose_after_the_last_save` is an expected failure.
