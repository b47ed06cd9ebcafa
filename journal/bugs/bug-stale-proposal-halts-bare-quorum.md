# One stale proposal halted a bare quorum

**Found by** a model that tuned lossy links, in the simulator.

**How it showed.** With `f` validators down and round trips of nearly 3 s, a proposal reached one validator too late for its vote. No block followed for about 100 s.

**Cause.** That validator complained, but a term ends only with `f + 1` complaints. The others had voted, and waited for their timeouts. On such links blocks can exceed the wait limit, which is then suspended, and a timeout takes 50 s times its scale.

**Fix.** The validator's status reports the refusal. The others complain once the refusers and the validators that are down leave no quorum, and the proposal has expired for them too. That also covers fewer than `f` down beside several refusers.

| Option | Fails on |
| --- | --- |
| Count validators that are down as complaining | Every lateness complaint of one validator would end a bare quorum's term, as after one lost segment. |
| The refuser votes nullify | It cannot be withdrawn, and helps only while exactly `f` are down. |

**Cost.** `f` liars can end a term whose block is over 2 s old, while one honest validator that has not voted is down.

**Test.** `test_term_ends_once_no_quorum_can_vote_for_its_proposal` in `tests/simulator/test_stale_proposals.py`. It sets the suspension of the wait limit directly; without that, the old code resumed within 14 s.
