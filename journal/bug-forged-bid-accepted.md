# A block can accept a bid with an invalid signature

**Found by** a comparison of the manual with the district's brief, by a model. It is open.

**Symptom.** A site gives its faulty relay a bid with a false signature and true MACs. The round counts it, so it moves that round's prices like any other bid of that site, and the site can later deny it.

**Cause.** Validators authenticate a bid by [its MAC](signature-checks.md). They check the signature only before the bid is published or punished, and then flag `bad_signature`.

**What holds.** The MACs need the site's key, so nobody can bid for an honest site. Bounds, replays and the meter's history are checked at commit, and no such bid becomes a row.

**Why it is open.** A fix is possible, and was not built: every validator would check every signature before its vote. At 55 us each, that is 22 ms in a full round of 400 sites and 4.4 s in 200 rounds, and 2.2 s in a full round of 40,000 sites.
These figures are calculated, not measured.

**Test.** `tests/simulator/test_forged_bids.py` is expected to fail.
