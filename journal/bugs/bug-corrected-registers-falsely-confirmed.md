# `exchange-meter` confirmed registers that never applied

**Found by** the operator's tester, a model.

**How it showed.** Both owners repeated an exchange with a corrected closing register. Each got "The record has already taken effect" and exit 0, and the bill kept 2,400 kWh for 2,420. Closing registers that no reading could lead to were saved too, and the final run ignored them without a message.

**Cause.** The command compared the meter, the card and the time with the roster, which has no registers. And nothing checked closing registers before the final run.

**Fix.** The command submits the record with the applied one's count, so it cannot apply again. The ledger compares its registers with the installations, and answers `replay` only if all have applied. Otherwise the command exits 1, and names the adjustment.
Registers in the roster would have been simpler, but every member can read that. A record is refused as `implausible_register` if neither the meter's base nor its anchor leads to its closing registers.

**Cost.** A repeated command with registers submits one entry.

**Mistyped opening registers.** They cannot be refuted when they are signed, since the new meter has no reading yet. Its readings were rejected, and after 90 minutes it was suspended as `meter_rollback`.
Now a jump from the recorded value that lasts as long replaces that value by the first reading's, in the meter's row and in its installation. Replacing it at once would let a first glitch erase a true record.
A thief gains nothing, since it could as well have turned back to the stated value. The readings of those 90 minutes stay rejected, so their energy is spread by the rows, and the time before the first reading has none.

A register that really shows 0 looks like a failed read. It refutes the record only if the other register of its market has a value, or the card does not rate that market.

**Tests.** `tests/membership/test_register_commands.py::test_repeated_record_is_confirmed_only_with_the_registers_that_have_applied`, and the tests of closing and repeated registers in `test_recorded_registers.py`.

`test_first_reading_stands_in_for_mistyped_opening_registers` has the opening registers.
