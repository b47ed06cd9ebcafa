# A silent MQTT broker left the status healthy

Fixed.

## Symptom
With Mosquitto paused, a session had no problem after 30 s, whether the pause began before or after its connection. No set-point reached the equipment meanwhile.

## Cause
The broker's kernel accepts the connection and acknowledges each segment, so only MQTT's keepalive notices. The library's default of 60 s needs up to two periods.

## Fix
The keepalive is 10 s. The same two cases are reported after 11 and 21 s. In turn, the broker closes the connection of a service that is paused for 15 s, instead of 90 s, and publishes its will.

**Test:** `tests/deployment/test_mqtt_faults.py`, `test_paused_broker_is_reported`.
