# An input that a full queue had dropped returned after later ones

**Found by:** the clients tester, a model.

**Symptom:** After a burst of QoS 0 states, an ended override was in force again after a restart, or no QoS 1 input arrived
at all.

**Cause:** The full queue dropped messages of any QoS without an acknowledgement. They kept the broker's in-flight slots, and
came again at the next connection.

**Fix:** Only messages with QoS 0 are dropped. The broker already limits the others.

**Cost:** None.

**Test:** `tests/deployment/test_mqtt_queue.py`, `test_full_queue_drops_only_messages_with_qos_0`.
