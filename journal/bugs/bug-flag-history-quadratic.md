# One site could multiply a gateway's work on a block

**Found by** the guards tester, a model, by reading.

**How it showed.** Work, memory and the answer grew with flags times rejections.

**Cause.** Each flag sorted and copied the block's rejections.

**Fix.** They are grouped once per block, and a flag has the first 32 of its site.

**Cost.** The others are only in the block.

**Test.** `tests/gateway/test_history.py`: `test_evidence_of_a_block_does_not_grow_with_flags_times_rejections`.
