# A rate-limited `restrict` of a week never completed

**Found by** the operator tester, a model.

**How it showed.** Each repetition saved the first two days again, and exited 1.

**Cause.** The command sent one entry for every two days, and the limit allows one entry a minute.

**Fix.** An entry's last bounds can repeat, so the command sends one, which applies whole or not at all.

**Cost.** `FeederRestriction` gains a field with a default.

**Test.** `test_one_restriction_covers_eight_days`.
