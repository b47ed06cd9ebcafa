# A site that had left got wrong remedies

**Found by** the operator tester, a model.

**How it showed.** Its dashboard said "Held", and advised checking its agent and its cases. After its final bill, its status advised rebasing the meter, which the ledger refuses for such a site.

**Cause.** The row of a departed site is held at 0, and its meter is suspended with the final bill. Neither text allowed for that.

**Fix.** `/v1/site` does not count it as held, like the district's totals (`gateway/site_views.py`). The remedy for a suspended meter also says when to stop it.

**Cost.** None.

**Test.** `test_own_site_is_not_shown_as_held_once_it_has_left` in `tests/gateway/test_documents.py`. The remedy's text has none.
