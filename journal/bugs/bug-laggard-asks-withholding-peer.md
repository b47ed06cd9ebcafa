# A validator at the tip fetched from a peer that withholds

**Found by** a simulator test, after an unrelated change had altered its random draws.

**How it showed.** A validator from which five peers withheld everything but statuses fell 16 blocks behind.

**Cause.** A first request goes to a peer whose votes arrive. But if a block was finalized while an answer was under way, the next request followed at once, to any peer that was ahead. A withholding one then cost a timeout.

**Fix.** Only a request that follows a full page may go to any peer.

**Test.** `test_validator_that_gets_no_proposals_and_too_few_votes_keeps_up` in `tests/simulator/test_leader_attacks.py`.
