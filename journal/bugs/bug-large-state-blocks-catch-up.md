# After a long halt, no validator accepted the snapshot

**Found by** the tester of backlogs and slow links, a model, with real processes.

**Symptom.** After a backlog of 25 days with one dead meter, the state of 400 sites had 51 MB. A lagging validator refused every snapshot and logged nothing, so one more crash halted the ledger.

**Cause.** The limit on a snapshot followed from the number of sites alone, and was 46.7 MB there. The state also grows with the readings that wait for their day.

**Fix.** Each status gives the size of the sender's latest state, in place of its number of sites. The limits on a snapshot, its frame and the buffers grow with the size that f + 1 peers claim, of which one is honest. A refusal is logged.

**Test.** `tests/simulator/test_continuous_solves.py`: `test_state_beyond_the_limit_for_its_site_count_is_fetched`.
As a further field, the size failed the test that [depends on a status's length](bug-one-witness-resumes-late.md).

**Still open.** The state itself grows by about 6 kB per meter and day of the backlog. A bound would have to refuse readings until their day opens, and so would hide the current drift for that long.

**Expected failure.** `test_state_does_not_grow_with_a_backlog_beyond_the_open_days` in `tests/market/test_backlog_size.py`.
