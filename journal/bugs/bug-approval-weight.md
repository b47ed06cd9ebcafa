# An approval was charged as a cheap entry

**Found by** a tester of [the check of every accepted bid](bug-forged-bid-accepted.md), a model, while comparing the manual's limits with the code. No release had it.

**Symptom.** A faulty validator's owner could fill a block of a 400-site district with 5,696 approvals of a falsely signed card, instead of 356. Each took 180 us to execute, so that block would take 1 s instead of 64 ms.
The time per entry was measured on the market alone; the attack was not run on real processes.

**Cause.** `ProposalApproval` was added as a second form of `Proposal`, and checks the same card. Only `Proposal` had the weight of an entry that checks signatures.

**Fix.** Both have it. An approval now takes 8 KiB of its relay's quota, as in 0.2.0.

**Test.** `test_approval_is_charged_like_the_proposal_that_it_executes` in `tests/validator/test_block_capacity.py`.
