"""What a site's agent and a meter's service share: local HTTP, MQTT and the queue of readings."""
