# An agent was healthy while the broker refused its set-points

**Found by:** the clients tester, a model

**Symptom:** With an access rule that missed `out/set-points/DEVICE`, the equipment got no set-point and `site status`
exited 0.

**Cause:** The reason code of a PUBACK was ignored.

**Fix:** A refusal is the problem `no_broker`, and the output is published every 3 s until it is accepted.

**Test:** `tests/deployment/test_mqtt.py`, `test_refused_set_points_are_a_problem_until_the_broker_accepts_them`

**Cost:** MQTT 3.1.1 has no reason codes, so a refusal stays unseen there.
