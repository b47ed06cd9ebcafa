# The test of more than `f` equivocators sometimes sees no fork

**Found by:** a run of the district tests under load.

**Symptom:** `test_more_than_f_equivocators_fork_a_real_district` failed once in 11 runs. It then passed 30 of 30 under load. With a planted delay of
1 or 3 ms per message in the deceived validator, it failed 3 of 6.

**Probable cause:** The simulated attack; no promise is broken. A validator that lags gets the real block's certificate before it has finalized the other block.

**Fix:** The test makes the attack up to three times, but repeats it only after a complete run in which the checker finds
no fork. A fork that the system does not report still fails it.

**Failed attempts,** none of which was kept:

| Attempt | Result |
| --- | --- |
| Hold the real proposal until the deceived validator has voted finalize | 12 of 12 pass if that validator lags, and 0 of 2 if the other one does |
| Hold the colluders' votes until both have voted | 4 of 5 pass |
| Either, with the link between the honest validators cut | The ledger often forks and halts. Only the promise checker then reports the fork. |
| The first with that cut, a halt timeout of 30 s, and the checker's finding accepted | 7 of 12 pass |
