# Commands that root ran left files which the service could not read

**Found by:** the operator tester, a model.

**Symptom:** After `validator init --owner-key` the validator failed at its next start, and after `restore-segments` at
its next read.

**Cause:** The new files were root's, with mode 0600.

**Fix:** A file that root replaces keeps its owner, and a new file or directory takes its parent's, except for an owner key.
The first fix covered only replaceable files, and missed the solve file, tokens, keys, the first marker and new directories.
The commands for segments refuse another user, as `validator upgrade` does.

At first this failed every write of a root that may not change owners, as in a container; the ledger tester, a model, found
that. Such a file now stays root's.

**Test:** `tests/deployment/test_validator_commands.py`, `test_file_that_root_stores_stays_readable_for_its_service` and
`test_segments_are_changed_only_by_the_owner_of_the_data_directory`. Also `test_state_that_root_initializes_belongs_to_the_service` and
`test_keys_and_data_that_root_creates_belong_to_the_service_except_the_owner_key`.

**Cost:** None measured.
