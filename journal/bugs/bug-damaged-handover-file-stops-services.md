# A damaged handover file stopped every service at its next start

**Found by** the tester of the handover file, a model.

**How it showed.** With an empty, truncated or altered `genesis.handovers`, an agent exited with code 2, which systemd does not restart, although three founders ran. The site then had no local control. Meters, gateways and commands read the file in the same way, and a running service shows the damage only at its next start.

**Cause.** `read_handover_file` treated the optional file like a config.

**Fix.** It logs a warning and returns the proofs before the damage. Those equal an earlier export, so a client trusts nothing that it would not trust without the file.

**Not changed.** A file with a handover that an accepted loss has discarded proves a fork, and still stops a client with exit code 3. The procedure for a loss now begins its restarts with a new export.

**Cost.** Without a known validator that has a seat, a service with a damaged file runs unconnected instead of exiting.

**Test.** `test_damaged_file_yields_only_its_verified_proofs_and_a_warning` in `tests/audit/test_handover_file.py`.
