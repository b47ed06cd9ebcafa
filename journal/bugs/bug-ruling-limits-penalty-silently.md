# `ruling` did not say that its penalty is limited

**Found by** the operator tester, a model.

**How it showed.** `--penalty 5000` was billed as 500 without a message.

**Cause.** Only the bill applied the limits.

**Fix.** The command prints both limits if the penalty is outside them.

**Cost.** None.

**Test.** `tests/membership/test_ruling_command.py`.
