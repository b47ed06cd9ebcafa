"""Creates the MQTT library's client from a config."""

import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final

from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion, MQTTErrorCode, MQTTProtocolVersion

from gridquorum.config.client_config import resolve_path
from gridquorum.config.secret_files import read_secret
from gridquorum.local_io.config import MqttConfig
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import InputError

RECONNECT_DELAY_S: Final = 1


class SupervisedClient(Client):
    """Calls `on_thread_error` on its network thread, if an exception is about to end that thread."""

    on_thread_error: Callable[[Exception], None]

    def loop_forever(self, timeout: float = 1.0, retry_first_connection: bool = False) -> MQTTErrorCode:
        try:
            return super().loop_forever(timeout, retry_first_connection)
        except Exception as error:
            self.on_thread_error(error)
            return MQTTErrorCode.MQTT_ERR_UNKNOWN


class _ReloadingContext(ssl.SSLContext):
    """Reads the trusted certificates for each connection. A client accepts only one context in its life."""

    ca_path: Path | None

    def wrap_socket(self, *arguments: Any, **keywords: Any) -> ssl.SSLSocket:
        return ssl.create_default_context(cafile=self.ca_path).wrap_socket(*arguments, **keywords)


def create_client(
    config: MqttConfig, config_path: Path, public_key: PublicKey, is_persistent: bool
) -> SupervisedClient:
    # Every broker must accept an identifier of up to 23 letters and digits.
    identifier = f"gridquorum{public_key[:6].hex()}"
    protocol = MQTTProtocolVersion.MQTTv5 if config.protocol == "5" else MQTTProtocolVersion.MQTTv311
    clean_session = None if config.protocol == "5" else not is_persistent
    client = SupervisedClient(
        CallbackAPIVersion.VERSION2, identifier, clean_session, protocol=protocol, manual_ack=True
    )
    # The outbox limits them, since the client cannot adopt a limit once it is connected.
    client.max_inflight_messages = 0
    client.reconnect_delay_set(RECONNECT_DELAY_S, RECONNECT_DELAY_S)
    password = config.password_file and read_secret(resolve_path(config_path, config.password_file))
    client.username_pw_set(config.username, password)
    if config.has_tls:
        context = _ReloadingContext(ssl.PROTOCOL_TLS_CLIENT)
        context.ca_path = ca_path = resolve_path(config_path, config.ca_file) if config.ca_file else None
        client.tls_set_context(context)
        try:
            ssl.create_default_context(cafile=ca_path)
        except OSError as error:
            raise InputError(f"{ca_path}: cannot load the certificates: {error}") from error
    return client
