# A minority of wrong clocks moved the ledger while others restarted

**Found by** the storage tester, a model.

**How it showed.** With 3 of 7 clocks 6 h ahead, stopping two other validators for 10 s put the ledger 6 h ahead.

**Cause.** The median was that of the reachable validators.

**Fix.** A peer that is down keeps its last reported clock in the median. A validator that has never heard some peers moves ahead of its own clock only if half of all validators are ahead.

**Options that were dropped.** Counting an unknown clock as the earliest would let one slow clock and one absent validator of four hold the ledger back.

**Cost.** A validator whose clock is behind, and that restarts while `f` others are down, may not vote until one of them returns.

**Test.** `tests/simulator/test_clocks.py`, `test_minority_of_wrong_clocks_does_not_move_the_ledger_while_others_are_down`.
