# A kept segment before a moved one blocked the gateway's history and the audit

**Found by** the operator tester, a model.

**How it showed.** `move-segments` kept a segment with a change of the district, and moved the next. A gateway then read no history, and showed "0 of 1" cases. `audit --from-height` reported damage where it should name a later height.

**Cause.** Both assumed that the moved segments are the oldest.

**Fix.** After any read error the gateway begins its timeline above that height, and retries the rest later. The audit checks every segment from its snapshot on.

**Cost.** An outage while the history is being read makes the gateway read those headers again.

**Test.** `test_history_begins_above_a_moved_segment_that_follows_a_kept_one` in `tests/gateway/test_follower.py`, and `test_audit_from_a_kept_segment_names_a_height_above_the_moved_ones` in `tests/audit/test_audit.py`.
