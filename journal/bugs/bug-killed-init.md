# A killed `validator init` could not be repeated

**Found by** reading the code, after the storage tester, a model, had listed such kills as untested.

**How it showed.** A second `init` failed with "already holds a ledger", and the marker was never written. Nothing would then refuse `init` after a lost disk.

**Cause.** The kernels are compiled between the creation of the data directory and that of the marker.

**Fix.** If the directory has a ledger of this district with all its votes, `init` writes only the marker.

**Cost.** None.

**Test.** `tests/deployment/test_validator_commands.py`, `test_init_that_was_killed_before_its_marker_can_be_repeated`.
