# A simulation on a busy machine ran in wall time

**Found by:** a run of the full-size tests under load.

**Symptom:** 45 simulated minutes of 400 sites took 891 s. The ledger finalized a block every 2 s, but no time was
skipped for 12 minutes.

**Cause:** A skip needs every reading saved. The meters sign about seven per second, so one was always due before the
last block was final. This is inferred from the headers and a profile of the launcher.

**Fix:** After three blocks without a solve, a backlog or a skip, new readings wait until the earlier ones are saved.

**Test:** `tests/simulation/test_pacer.py`.

**Cost:** Those simulated readings arrive one or two blocks later.
