# The upgrade tests passed without running

**Found by** a reading of the project's own records.

**Cause.** In a clone without an earlier release's commit, `install_release` skipped the test.

**Fix.** It fails, and names `git fetch --unshallow`. The tests also cover each earlier release, and not only the first.

**Cost.** About a minute of test time for the second rehearsal.
