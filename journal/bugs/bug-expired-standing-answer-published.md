# An honest site's row was published 28 rounds after its bid

**Found by:** the promise checker, in one run of the campaign in which leaders crash.

**Symptom:** A solve of 29 rounds published a site's bid of round 1. The promise is at most 24 rounds.

**Cause:** The site's answer stood for the maximum of 24 active rounds. Its relay had crashed, and its only standby had just
restarted, so it missed the next four rounds, which took 0.14 s. A site is unheard only after six, so nothing delayed the end.

**Fix:** A solve does not end while a standing answer has expired, until its site has answered or missed six rounds. From then
on the grace period protects it, like any unheard site.

**Rejected:** Waiting for any old row would let a site with late bids delay a solve until its timeout. Fewer active rounds
would slow every large solve.

**Test:** `test_publication_awaits_a_site_that_misses_the_renewal_of_its_answer` in `tests/market/test_active_sets.py`.

**Cost:** Up to six more rounds, only if such a bid is missing. A site that misses more outside a grace period still keeps its old bid.
