# Approved joins or meter exchanges halted a district for good

**Found by** the limits tester and the backlog tester, both models.

**How it showed.** 48 joins that got their quorum during one solve halted 400 sites, and 8 halted 4,000. So did 160 meter exchanges at 4,000 sites. A restart did not help.

**Cause.** The first block after the solve applied all of them, and took longer than a vote allowed. Each change built the roster anew from the genesis, and a join's `add_rows` inspected the types of every site's records. Replaying one exchange also listed all meters, so each later roster cost exchanges times sites.

**Fix.** A block has a budget of each, and the rest stays due in a fixed order. `Members.extend_changes` applies only the new changes, all of a block's exchanges share one roster, and `add_rows` skips fields whose type has no column. See [the work of a block](../block-work.md).

**Cost.** Many changes take several blocks, each of which publishes the roster document, and a solve may open between them. At 12,000 sites or more, each change has a block of its own.

**Test.** `tests/membership/test_change_budget.py`.
