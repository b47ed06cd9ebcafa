# Replacing the last founder ended the district

**Found by** the operator tester, a model.

**How it showed.** Four validators were replaced in turn, and every command succeeded. After the last approval no command could connect, and neither could an agent after its restart. The validators stayed healthy, and no owner could submit anything to undo it.

**Cause.** A starting client knew only the genesis' addresses and keys, and a validator without a seat admits no client. Nothing could tell it of a successor.

**Fix.** `validator export-handovers` writes the proofs of the handovers from a data directory, so it needs no connection. Every command and service reads that file beside its genesis, verifies it from the genesis, and dials the committee that it names (`config/handover_file.py`). `member propose` and `approve` refuse a replacement after which their own files would name no validator with a seat. If two simultaneous replacements pass that check, an export restores the access.

**Failed attempt.** The first fix was that refusal alone. The last founder then kept its keys for good, even stolen ones, and two simultaneous replacements still ended the district.

**Not chosen.** Services could store the proofs by themselves. Commands and new members would still need a file, and after an accepted loss a stored proof of the lost branch would stop the service at each start.

**Cost.** Every party needs a new file before the last validator that it knows is replaced. A service reads it only at its start.

**Tests.** `test_last_founder_is_replaced_only_with_a_handover_file` in `tests/deployment/test_live_successors.py`, and `tests/audit/test_handover_file.py`.

**Limit.** A quorum of old keys can forge the file. Three of four departed founders restarted from their backups, replaced the fourth on their fork and exported it, and `member list` showed that fork with exit code 0. A file alone cannot show which of two valid chains is the district's, so old keys must be destroyed.
