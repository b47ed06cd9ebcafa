# A new chain with one misdated sample was rejected for ever

**Found by** the clients tester, a model.

**How it showed.** After a lost state directory, the first sample was dated 2000. Every later one got 204, was rejected as a replay and deleted, and `meter status` said healthy.

**Cause.** The chain's first number was the sample's time. The queue dropped a replay silently, and the status had no problem for rejections.

**Fix.** A new chain starts from the clock. The service also [renumbers](bug-meter-second-copy-replay.md) its queue. `readings_unsaved` reports a rejected reading or 30 s without a receipt, also at an agent that forwards readings, and `no_readings` reports 3 minutes without a signed one.

**Cost.** One refused glitch makes a meter unhealthy until its next reading.

**Test.** `tests/meter/test_service.py`: `test_new_chain_whose_first_sample_is_misdated_is_saved` and `test_meter_is_unhealthy_while_its_readings_are_rejected_wait_or_are_missing`.
