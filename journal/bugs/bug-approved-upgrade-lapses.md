# An approved upgrade lapsed silently

**Found by** the operator tester, a model.

**How it showed.** Three of four owners approved an upgrade for a later time. One of their validators was then replaced, and nothing switched.

**Cause.** The supporters were counted against the current owners again when the change was due.

**Fix.** A proposal that has had its quorum stays approved. That holds for a revoked key too: the others had approved, and the manual says that an approval cannot be undone. Release 0.2.0 still recounts, so the upgrade's steps say to collect approvals again after a replacement.

**Cost.** One field with a default in the state.

**Test.** `test_approved_upgrade_outlasts_an_approver`.
