# Root's `validator init` gave the owner key to the service

**Found by** the recovery tester, a model, in the fix of [root's files](bug-root-owned-files-stop-service.md).

**How it showed.** With `data_directory = "."` in a directory of the service's user, `owner.key` became that user's.

**Cause.** `init` changed the owner of every file below the data directory.

**Fix.** It changes only the files that it has created.

**Cost.** Files that an interrupted `init` has left stay root's.

**Test.** `test_init_by_root_keeps_the_owner_of_existing_files_in_the_data_directory` in `tests/deployment/test_validator_commands.py`.
