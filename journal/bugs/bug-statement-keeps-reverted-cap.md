# A statement kept the cap of a trade that was taken back

**Symptom:** `tests/fuzz/test_statements.py` reported a difference in a `trade` line of a correct bill.

**Cause:** A statement fixes an interval's cap at its first scarce price. The ledger releases that cap when it takes a provisional trade back, and the statement did not.
After a proposal had lowered the cap, the statement applied the lower one to trades that had none.

**Fix:** The statement restores the caps from before a provisional trade whenever it takes that trade back. 24 seeds then had no difference.
