# `read --validator` waited for other validators

**Found by** a tester, a model, as a lead.

**How it showed.** It took 5 s longer for each paused validator that came first in the key's order.

**Cause.** It first read the members from any validator, to learn of [successors](bug-read-successor.md).

**Fix.** It asks the chosen validator first, and the others only if that fails.

**Cost.** If the chosen validator is paused, the error takes 10 s instead of 5.

**Test.** `test_read_command_asks_other_validators_only_if_the_chosen_one_fails` in `tests/client/test_slow_validators.py`.
