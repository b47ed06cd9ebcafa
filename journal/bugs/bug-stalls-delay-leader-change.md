# After stalls of the validators, a silent leader halted the ledger for 12 to 34 s

**Found by:** the ledger tester, a model. The consensus developer, a model, reproduced it after [the first fixes](bug-pause-inflates-timeout.md).

**Symptom:** For 40 s, four validators had syncs of 1.8 s, syncs of 3 s, or repeated pauses of 5 s. Then all were healthy, and the leader
was paused. The next block took 12.5, 20.4 and 34.0 s, against the promised 10 s.

**Cause:** A stall counts as work, and the estimate of work decays per block, not with time. The deadline, the silence after which a peer
is down, and the delays of fetches were all unbounded multiples of it. No proposal existed that could go stale.

**Fix:** These waits end after 2.5 maximum block ages, which is 5 s. The three cases now take 5.0 to 5.1 s. Two rules keep a slow district live:

- The limit counts from the end of the validator's own latest stall. With syncs of 3 s, blocks take 6 s and no term ends.
- After more than `f` terms have timed out, the limit is suspended until a block meets it.

**Test:** `tests/simulator/test_inflated_timeouts.py`, and the tests of the wait limit in `tests/consensus/test_pacemaker.py`.

**Cost:** A district whose links need over 5 s per block changes its leader `f + 1` times before it adapts. After such stalls, each
Byzantine leader that sends statuses but no proposal can still use the whole limit.
