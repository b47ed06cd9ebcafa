# `exchange-meter` confirmed registers that never applied

**Found by** the operator's tester, a model.

**How it showed.** Both owners repeated an exchange with a corrected closing register. Each got "The record has already taken effect" and exit 0, and the bill kept 2,400 kWh for 2,420. Closing registers that no reading could lead to were saved too, and the final run ignored them without a message.

**Cause.** The command compared the meter, the card and the time with the roster, which has no registers. And nothing checked closing registers before the final run.

**Fix.** The command submits the record with the applied one's count, so it cannot apply again. The ledger compares its registers with the installations, and answers `replay` only if all have applied. Otherwise the command exits 1, and names the adjustment.
Registers in the roster would have been simpler, but every member can read that. A record is refused as `implausible_register` if neither the meter's base nor its anchor leads to its closing registers.

**Cost.** A repeated command with registers submits one entry.

**Still open.** Opening registers that are too high cannot be refuted when they are signed, since the new meter has no reading yet. Its readings are rejected until a rebase.

**Tests.** `tests/membership/test_register_commands.py::test_repeated_record_is_confirmed_only_with_the_registers_that_have_applied`, and the tests of closing and repeated registers in `test_recorded_registers.py`.

**Expected failure.** `test_mistyped_opening_registers_are_refused_or_cost_no_later_readings` in `tests/membership/test_recorded_registers.py`.
