# A removed device's set-points stayed on the broker

**Found by:** the market tester, a model.

**Symptom:** The broker served a day of scheduled set-points for a heater that was gone.

**Cause:** Nothing replaced a retained topic.

**Fix:** The record has the names of removed devices, and the agent publishes an empty list for each.

**Rejected:** An empty payload would delete the topic, but is not JSON, and a subscriber could fail on it.

**Cost:** One small retained message for each of the last 256 removed names.

**Test:** `tests/deployment/test_mqtt.py`, `test_removed_device_has_no_retained_set_points`.
