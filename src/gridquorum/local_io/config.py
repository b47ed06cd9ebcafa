"""The [http] and [mqtt] tables of a service's config."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from gridquorum.config.client_config import PathText
from gridquorum.config.identifiers import is_host_valid
from gridquorum.network.addresses import is_loopback

Port = Annotated[int, Meta(ge=1, le=65535)]
TopicPrefix = Annotated[str, Meta(pattern=r"^[^+#\x00]*[^+#\x00/]\Z")]


class Table(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class ListenerConfig(Table, frozen=True, kw_only=True):
    host: str = "127.0.0.1"
    certificate: PathText | None = None
    private_key: PathText | None = None

    def __post_init__(self) -> None:
        if (self.certificate is None) != (self.private_key is None):
            raise ValueError("set both `certificate` and `private_key`, or neither")


class HttpConfig(ListenerConfig, frozen=True, kw_only=True):
    port: Port = 7410

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.certificate is None and not is_loopback(self.host):
            raise ValueError(
                f"`host` = {self.host!r} is not loopback, so set `certificate` and `private_key`"
            )


class MqttConfig(Table, frozen=True, kw_only=True):
    host: str = "127.0.0.1"
    # By default 8883 with TLS and 1883 without; and TLS unless `host` is loopback.
    port: Port | None = None
    tls: bool | None = None
    ca_file: PathText | None = None
    username: str | None = None
    password_file: PathText | None = None
    # Version 3.1.1 does not tell a subscriber that a new message is retained.
    protocol: Literal["5", "3.1.1"] = "5"
    topic_prefix: TopicPrefix = "gridquorum"

    def __post_init__(self) -> None:
        if not is_host_valid(self.host):
            raise ValueError(f"`host` = {self.host!r} is not a host name or an IP address, without a port")
        if self.password_file is not None and self.username is None:
            raise ValueError("`password_file` needs `username`")
        if self.ca_file is not None and self.tls is False:
            raise ValueError("`ca_file` needs `tls` = true")

    @property
    def has_tls(self) -> bool:
        return (self.ca_file is not None or not is_loopback(self.host)) if self.tls is None else self.tls
