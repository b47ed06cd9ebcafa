# A copy of a rejected bid counted as saved

**Found by** the entries tester, a model.

**How it showed.** By reading the manual: the copy is a `DUPLICATE`, for which `SubmitResult.is_saved` was true.

**Cause.** The ledger keeps a round's first bid of each site, but not its verdict.

**Fix.** The result of such a copy has `is_bid_copy`, and `is_saved` is false.

**Cost.** The copy of an accepted bid does not count as saved either. The first copy's receipt still does.

**Test.** `tests/client/test_clients.py`: `test_copy_of_a_bid_does_not_count_as_saved`.
