# A damaged meter chain's error advised tampering

**Found by** the clients tester, a model, as a lead.

**How it showed.** It said "restore a copy", and an old copy gets the meter suspended.

**Cause.** The message was that of every versioned file.

**Fix.** The chain's error says to remove the file.

**Cost.** None.

**Test.** `tests/meter/test_service.py`: `test_damaged_chain_is_to_be_removed_and_not_restored`.
