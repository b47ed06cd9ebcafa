# Thousands of silent meters or overdue calls halted the ledger, and made a header too large

**Found by** the limits tester and the backlog tester, both models.

**How it showed.** Two hours after 9,400 of 20,000 meters had stopped, no block was finalized. So it was when 7,900 calls became overdue together. By calculation, 4,000 flags also passed the frame limit of a witness's answer.

**Cause.** Opening or closing one case compared and copied all open ones, and one header listed every flag, with all rejections of the flagged sites.

**Fix.** Cases open and close in bulk. A header has a bounded number of flags, closures and rejections, and `market/credit/flag_queue.py` keeps the other flags and closures for the next blocks. The witnesses' frame limit grows with the district, as the packed rejections do. Gap findings and blocked payouts had the same quadratic form. See [the work of a block](../block-work.md).

**Cost.** A reader learns of 9,400 flags over 37 blocks, although all take effect in the first. `open_case_count` counts the published cases.

**Test.** `tests/market/test_flag_queue.py`. `python -m benchmarks.block_work` has the times.
