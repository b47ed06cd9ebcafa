# The genesis header passed as the latest block

**Found by** the core tester, a model.

**How it showed.** One Byzantine validator made `statement` fail on each attempt.

**Cause.** The genesis header links to block 1, so its proof verified, but it has no outcome.

**Fix.** No proof of height 0 verifies, so the reader asks the next validator.

**Cost.** None.

**Test.** `tests/client/test_observer.py`: `test_header_of_height_0_has_no_proof`.
