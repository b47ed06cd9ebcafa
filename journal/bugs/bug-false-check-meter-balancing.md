# Members paid for the energy that a false check meter invented

**Found by** the money tester, a model.

**How it showed.** After `check-meter-false`, a hospital on no feeder had paid 88.5.

**Cause.** The district's opposite gap was paid out during the case, and taken back from later energy.

**Fix.** The district's gap stays in doubt as far as it offsets the feeders' gaps that are, and the ruling cancels both.

**Cost.** That part of a real district gap is shared later.

**Test.** `tests/market/test_returned_money.py`: `test_false_check_meter_moves_no_money_between_members`.
