# A laggard reported omissions by blocks from before a batch

**Found by** a model that profiled a lagging validator at 40,000 sites.

**How it showed.** A validator that caught up checked the signatures of pooled batches and reported them as omitted, although no leader had left them out.

**Cause.** Each block that it executed counted as an omission of every pooled batch, also if that block had been final before the batch arrived. The same count expires a batch, which then had to be fetched.

**Fix.** A batch remembers the latest finalization that was known at its arrival, and only later blocks count.

**Limit.** A validator that has not yet read the finalizations still counts those blocks. The saving was not measured.

**Test.** `test_laggard_counts_no_omission_by_a_block_that_was_final_before_the_batch_arrived` in `tests/validator/test_pool.py`.
