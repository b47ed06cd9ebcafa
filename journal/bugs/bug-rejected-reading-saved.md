# A rejected reading was reported as saved after a resend

**Found by** the history tester, a model.

**How it showed.** `meter sign --submit` lost the receipt of an implausible reading, resent it, and exited 0. A rate-limited request had the same fault.

**Cause.** The ledger remembered the digest without the verdict, so any copy was a `duplicate`.

**Fix.** The rule of [one verdict](../one-verdict.md): a copy gets the first rejection.

**Cost.** See that entry.

**Test.** `tests/market/test_verdicts.py`: `test_refused_reading_is_refused_again`, and the random test for requests.
