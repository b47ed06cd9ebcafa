# A site had money held for a theft outside its membership

**Found by** the bills tester, a model. The fix for [dropped suspects](bug-thief-dropped-from-suspects.md) had introduced it.

**How it showed.** Three hours after a site's final bill, a neighbour began a bypass. The departed site was billed 200 as `held`. In a test, a site that joined during a theft had the whole earlier gap held.

**Cause.** A departed site's whole connection counted as unused capacity. A suspect's hold ignored when it had joined.

**Fix.** Its size makes no departed site a suspect (`suspects.py`). A suspect's hold excludes the least value that the gap has had since its join (`bills.py`).

**Cost.** Two more amounts per site in the state.

**Limits.** A site that was a suspect before it left remains one until the ruling.

**Tests.** `test_departed_site_is_no_suspect_of_a_later_bypass` in `tests/market/test_honest_members.py`, and `tests/membership/test_suspect_holds.py`.
