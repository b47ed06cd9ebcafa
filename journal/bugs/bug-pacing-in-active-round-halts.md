# A site that began to set the pace in an active round halted the ledger

**Found** by a model, in an experiment with the rough mix at 400 sites, before any release had it.

**Symptom.** `execute_block` raised an `IndexError` or a `ValueError`, which every leader would have met again. With a low site index, the model of a slow site could take another site's row instead.

**Cause.** When a detached site becomes pacing, the search reopens with the rows of all sites. The table of bids kept only those of the active round, and `slow_exchange.py` read it before the next round had replaced it.
The tests of both parts use districts that are too small for active rounds.

**Fix.** Reopening replaces the rows of the search and of the table together. It costs nothing.

**Test.** `test_site_that_begins_to_set_the_pace_in_an_active_round_is_modelled_by_its_own_bid` in `tests/market/test_detached_sites.py`.
