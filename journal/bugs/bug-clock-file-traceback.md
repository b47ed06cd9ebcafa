# A failed write of `clock.json` ended in a traceback

**Found by** the storage tester, a model, as a lead.

**How it showed.** A failed sync of `clock.json` logged over 30 lines instead of one message.

**Cause.** The error was not a `StorageError`, which is what the service explains.

**Fix.** It is one now, so the message names the file, the cause and the remedy.

**Cost.** None.

**Test.** `tests/deployment/test_validator_commands.py`, `test_failed_write_of_the_clock_file_is_one_message`.
