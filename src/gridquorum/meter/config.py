"""The config file of a meter's gateway."""

import os
from pathlib import Path
from typing import Annotated, Final

from msgspec import Meta

from gridquorum.config.cards import CARD_SUFFIX, read_meter_card
from gridquorum.config.client_config import ClientConfig, Credentials, PathText, resolve_path
from gridquorum.equipment.config import DeviceConfig, ModbusConfig
from gridquorum.local_io.config import HttpConfig, MqttConfig, Port, TopicPrefix
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.members import Members
from gridquorum.protocol.registers import MAX_RESOLUTION_WH
from gridquorum.protocol.units import MARKET_COUNT, MARKETS, MAX_POWER_W

DEFAULT_HTTP_PORT: Final = 7411


class MeterHttpConfig(HttpConfig, frozen=True, kw_only=True):
    port: Port = DEFAULT_HTTP_PORT


class MeterMqttConfig(MqttConfig, frozen=True, kw_only=True):
    topic_prefix: TopicPrefix = "gridquorum-meter"


class MeterConfig(ClientConfig, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`key` is the meter's key."""

    # By default the key's directory, where `meter sign` keeps the chain.
    state_directory: PathText | None = None
    # By default the card with that key in the key's directory, or else in the genesis.
    meter_card: PathText | None = None
    # For a card that states no resolutions, or finer ones: the smallest increment of the registers.
    resolution_wh: Annotated[int, Meta(ge=1, le=MAX_RESOLUTION_WH)] = 1
    http: MeterHttpConfig | None = None
    mqtt: MeterMqttConfig | None = None
    # The devices that the service polls. With either, [http] and [mqtt] only report the status.
    electricity: DeviceConfig | None = None
    heat: ModbusConfig | None = None

    def get_devices(self) -> dict[str, DeviceConfig]:
        """Return them by market."""
        return {market: device for market in MARKETS if (device := getattr(self, market))}

    def get_chain_base_path(self, config_path: Path) -> Path:
        """Return the path after which the chain's file is named. Its parent is the state directory."""
        key_path = resolve_path(config_path, self.key)
        if self.state_directory is None:
            return key_path
        return resolve_path(config_path, self.state_directory) / key_path.name

    def load_card(self, config_path: Path, credentials: Credentials) -> MeterCard:
        """Return what the gateway knows of its meter. Without a card, no step exceeds the rating."""
        genesis, key = credentials.genesis, credentials.key.public_key
        if self.meter_card is not None:
            cards = [read_meter_card(path := resolve_path(config_path, self.meter_card))]
            if cards[0].key != key:
                raise InputError(f"{path}: the card is that of another key than {self.key}")
        else:
            paths = resolve_path(config_path, self.key).parent.glob(f"*.meter{CARD_SUFFIX}")
            cards = [read_meter_card(path) for path in sorted(paths, key=os.path.getmtime, reverse=True)]
            cards += Members(genesis).list_meters()
        card = next(
            (card for card in cards if card.key == key), MeterCard("", key, (MAX_POWER_W,) * MARKET_COUNT)
        )
        resolutions_wh = (max(value_wh, self.resolution_wh) for value_wh in card.resolutions_wh)
        return MeterCard.create(card.serial, key, card.rating_w, resolutions_wh, card.max_sample_ages_ms)
