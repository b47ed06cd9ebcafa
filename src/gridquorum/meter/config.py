"""The config file of a meter's gateway."""

from pathlib import Path
from typing import Annotated, Final

from msgspec import Meta

from gridquorum.config.client_config import ClientConfig, PathText, resolve_path
from gridquorum.local_io.config import HttpConfig, MqttConfig, Port, TopicPrefix

DEFAULT_HTTP_PORT: Final = 7411


class MeterHttpConfig(HttpConfig, frozen=True, kw_only=True):
    port: Port = DEFAULT_HTTP_PORT


class MeterMqttConfig(MqttConfig, frozen=True, kw_only=True):
    topic_prefix: TopicPrefix = "gridquorum-meter"


class MeterConfig(ClientConfig, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`key` is the meter's key."""

    # By default the key's directory, where `meter sign` keeps the chain.
    state_directory: PathText | None = None
    # The smallest increment of the registers.
    resolution_wh: Annotated[int, Meta(ge=1, le=1_000_000)] = 1
    http: MeterHttpConfig | None = None
    mqtt: MeterMqttConfig | None = None

    def get_chain_base_path(self, config_path: Path) -> Path:
        """Return the path after which the chain's file is named. Its parent is the state directory."""
        key_path = resolve_path(config_path, self.key)
        if self.state_directory is None:
            return key_path
        return resolve_path(config_path, self.state_directory) / key_path.name
