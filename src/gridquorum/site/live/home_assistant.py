"""The messages by which Home Assistant discovers a sensor for each device's present set-point."""

import hashlib
from collections.abc import Iterable

from gridquorum.local_io.config import MqttConfig
from gridquorum.local_io.mqtt import AbsoluteTopic
from gridquorum.local_io.mqtt_outbox import DELETED
from gridquorum.site.live.config import SiteSetup


def create_discovery_messages(
    setup: SiteSetup, config: MqttConfig, prefix: str, removed_names: Iterable[str]
) -> dict[str, object]:
    """Return them by topic. No name is part of a template, so none is evaluated."""
    site_id = setup.specification.id
    node_id = "gridquorum_" + _hash_name(setup.genesis.fingerprint.hex() + site_id)
    messages: dict[str, object] = {}
    for name in [*removed_names, *setup.device_names]:
        sensor = {
            "name": f"{name} set-point",
            "unique_id": f"{node_id}_{_hash_name(name)}",
            "state_topic": f"{config.topic_prefix}/out/present-kw/{name}",
            "device_class": "power",
            "state_class": "measurement",
            "unit_of_measurement": "kW",
            # The agent's will makes its status null.
            "availability_topic": f"{config.topic_prefix}/out/status",
            "availability_template": "{{ 'offline' if value == 'null' else 'online' }}",
            "device": {"identifiers": [node_id], "name": site_id, "model": "gridquorum site agent"},
        }
        topic = AbsoluteTopic(f"{prefix}/sensor/{node_id}/{_hash_name(name)}/config")
        messages[topic] = sensor if name in setup.device_names else DELETED
    return messages


def _hash_name(name: str) -> str:
    """A discovery topic allows only letters, digits, "_" and "-" in its identifiers."""
    return hashlib.sha256(name.encode()).hexdigest()[:16]
