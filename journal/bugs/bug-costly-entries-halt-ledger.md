# Readings after a long gap, or a burst of tariffs, halted the ledger

**Found by** the backlog tester and the guards tester, both models.

**How it showed.** 4,000 meters each sent one reading after 7 days, and no block was finalized. 448 tariffs within all quotas halted 7 validators.

**Cause.** Each weighed as much as a plain reading. A tariff takes 6 to 9 ms, and a reading took 0.2 to 0.4 ms for each day of its span, in Python integers.

**Fix.** Each costly type has a weight. A relay's window also counts the cost that grows with the sites, and the intervals since a reading's predecessor. Spans are divided in int64, except for the products that exceed it, and the time of a halt is one part. See [the work of a block](../block-work.md).

**Cost.** Such entries take more blocks: at 4,000 sites one holds 310 readings that span all open intervals, or about 90 service records. A halt's share of a span is rounded once instead of in each interval.

**Test.** `tests/validator/test_entry_costs.py`. `tests/market/test_span_parts.py` compares the parts with a loop over Python integers.
