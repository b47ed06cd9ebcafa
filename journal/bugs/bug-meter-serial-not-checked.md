# A feeder's owner could block any exchange, and forge lines in `member list`

**Found by** the guards tester, a model.

**How it showed.** It gave its check meter another meter's serial, or one with line breaks.

**Cause.** Only the commands checked serials.

**Fix.** The ledger rejects an unsafe serial, and a taken one unless validators' owners sign it, so that taking a serial first blocks nothing. `member list` escapes what earlier rules accepted.

**Cost.** A rule change.

**Test.** `test_feeder_owner_cannot_give_its_meter_an_unsafe_or_taken_serial`.
