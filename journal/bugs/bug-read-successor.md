# `read --validator N` could not reach a successor

**Found by** the operator tester, a model.

**How it showed.** It dialled the replaced validator's address, and exited 1.

**Cause.** The first read, which brings the handovers, went to that seat of the genesis' committee.

**Fix.** That read goes to any validator. A reader also drops its connection to a replaced validator that still runs.

**Cost.** None.

**Test.** `test_members_change_while_solves_go_on`.
