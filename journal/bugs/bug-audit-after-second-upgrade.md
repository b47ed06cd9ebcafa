# After a second upgrade, no audit could execute the first release's heights

**Found by** the operator tester, a model, as a lead.

**Cause.** `audit --earlier-release` took one installation, and only that of the previous rules version.

**Fix.** It takes one for each earlier release. The release that followed a set of heights repeats their migration, so a migration between two earlier releases is checked too.

**Cost.** None.

**Test.** `tests/upgrades/test_rehearsal.py` audits a ledger of three rules versions, and expects no unexecuted height.
