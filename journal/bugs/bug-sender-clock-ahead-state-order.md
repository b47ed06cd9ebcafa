# A retry from a sender that was ahead undid a newer state

**Found by:** the clients tester, a model.

**Symptom:** With a clock 20 s ahead, a retried spike confirmed itself, and an old outage undid a return.

**Cause:** A time that was ahead became the time of arrival, also for the order.

**Fix:** The order and the spike check use the sender's time. Only the model uses the earlier of the two.

**Cost:** None.

**Test:** `tests/site/test_control_faults.py`,
`test_retry_from_a_sender_that_is_ahead_neither_confirms_a_spike_nor_undoes_a_later_state`.
