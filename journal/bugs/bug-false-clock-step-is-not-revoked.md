# A false step of the clock of `meter sign` added energy to a bill

**Found by** the tester of the latest fixes, a model. An unreleased fix for [a new meter's slow clock](bug-first-queue-billed-twice.md) had introduced it.

**How it showed.** A new meter used `meter sign` without `--submit`, and its first readings waited in a queue. Its clock jumped 30 minutes ahead for two minutes, at a constant load of 200 kW.
The final bill had 4,900 kWh for a true 4,800, and the honest feeder got a `feeder_gap` flag.

**Cause.** A reading stated the step, so the final run moved the earlier readings by 30 minutes, and estimated the time before them. A later reading was to revoke the step. But no time passes across a step back,
so the command marks any energy in it with a lasting offset, and a reading with offsets had no field for a step. The fix's own test passed because it signed without the command's `OffsetTracker`.

By the code, a reboot, one call with `--submit` or `--time`, or a change to `meter run` also left a false step standing, and an earlier glitch suppressed a true one.

**Fix.** That fix was undone, with its fields in the chain file, the state and the bills. A revocation can always be lost with a reboot, so repairing the one path would not have been enough.
Signed times stand again, and the same case on real processes is billed 4,800 kWh without a flag.

**Cost.** A new meter whose clock starts behind again loses the estimate before its first reading, unless a record states its opening registers.

**Test.** `test_false_step_of_the_commands_clock_that_is_undone_changes_no_total` in `tests/meter/test_first_queue.py` runs the command. With the stated step, leads of 10 and 30 minutes were billed 753 and 820 kWh for 720.
