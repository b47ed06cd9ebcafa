# A crashed broker revived an ended override

**Found by:** the clients tester, a model.

**Symptom:** The broker restored an older copy of the session, and delivered the override again. The status had also been
"healthy" without a broker.

**Cause:** Overrides and forecasts have no time, and QoS 1 allows a second delivery.

**Fix:** The agent stores a digest of each one's packet identifier, topic and payload. What the broker had queued at a
connection is compared with those, until the first new one or until a round trip brings no more. A lost session clears them.
A message of QoS 1 is no longer dropped from a full queue, from which it would have returned out of order. The status has
`no_broker`.

**Rejected:** A required `time` would break every sender. Comparing payloads alone would refuse the second end of an
override, since all ends are equal.

**Cost:** One more sync for each override or forecast. A new message is refused, with a result that says so, if a restored
broker queues it for an absent agent under the identifier of an equal earlier one. The end of an override is
[exempt](bug-mqtt-new-override-end-ignored.md).

**Test:** `tests/deployment/test_mqtt.py`, `test_override_that_a_crashed_broker_delivers_again_is_ignored`.
