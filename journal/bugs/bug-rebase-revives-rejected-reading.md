# A reading that was rejected as a replay took effect after a rebase

**Found by** the entries tester, a model.

**How it showed.** Another member repeated its bytes after the rebase, and it became the meter's base.

**Cause.** The ledger remembers no verdict for a replay, and relies on the meter's next sequence number never falling. A rebase reset that number, which also revived a future reading whose verdict was forgotten.

**Fix.** A rebase keeps the number, which belongs to the key. Freeing the numbers only for later readings was considered and dropped, since a rejected reading may be dated in the future.

**Cost.** A rebase no longer helps a signer whose numbers are too low and which gets no receipts. It needs one `meter sign --submit`, or a new key.

**Test.** `tests/market/test_verdicts.py`: `test_rejected_reading_stays_rejected_after_a_rebase`.
