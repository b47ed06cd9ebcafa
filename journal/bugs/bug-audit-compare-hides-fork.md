# `audit --compare` called a fork truncated

**Found by** the operator tester, a model.

**How it showed.** The shorter branch was `TRUNCATED`, and the longer one `INVALID` at the wrong height.

**Cause.** Only the other directory's highest header was compared.

**Fix.** The audit bisects for the first header that differs, and counts it once the other directory proves it final.

**Cost.** None.

**Test.** `test_fork_is_named_at_its_first_height_on_either_branch`.
