"""A live site's config file."""

import logging
from dataclasses import dataclass
from pathlib import Path
from typing import Final
from zoneinfo import ZoneInfo

from msgspec import field
from msgspec.structs import replace

from gridquorum.chargers.config import OcppConfig
from gridquorum.config.cards import read_meter_card
from gridquorum.config.client_config import ClientConfig, PathText, resolve_path
from gridquorum.config.genesis_file import format_fingerprint
from gridquorum.config.key_files import KeyRole, check_private_file
from gridquorum.config.roster_file import read_roster_file
from gridquorum.config.times import load_timezone
from gridquorum.config.toml_files import read_toml
from gridquorum.equipment.config import DeviceConfig, EquipmentConfig, Seconds
from gridquorum.local_io.config import HttpConfig, MqttConfig, Table, TopicPrefix
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.epochs import Handovers
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import Genesis, SiteCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.members import Members
from gridquorum.site.forecasting.derived_columns import check_settings
from gridquorum.site.forecasting.settings import ForecastSettings
from gridquorum.site.inputs.device_file import (
    check_tariff,
    create_bounds,
    is_grid_connection,
    list_device_names,
    read_device_file,
)
from gridquorum.site.inputs.input_checks import list_column_names
from gridquorum.site.specification import MAX_POWER_KW, ConnectionLimits, PowerKw, SiteSpecification

_logger: Final = logging.getLogger(__name__)


class FilesConfig(Table, frozen=True, kw_only=True):
    directory: PathText


class SiteMqttConfig(MqttConfig, frozen=True, kw_only=True):
    # Home Assistant's discovery prefix, which is "homeassistant" unless it was changed there.
    discovery_prefix: TopicPrefix | None = None


class FallbackLimit(Table, frozen=True, kw_only=True):
    """On the site's electricity, while no schedule applies."""

    max_draw_kw: PowerKw = MAX_POWER_KW
    max_supply_kw: PowerKw = MAX_POWER_KW


class LimitMismatchError(InputError):
    """The members that the agent has stored may predate an increase of the limit."""


class SiteConfig(ClientConfig, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`key` is the bidding key."""

    devices: PathText
    timezone: str
    state_directory: PathText
    # Of a meter that replaced the one in the genesis.
    meter_card: PathText | None = None
    # "module:name" of a class or function that returns an Optimizer.
    optimizer: str | None = None
    forecast: ForecastSettings = ForecastSettings()
    files: FilesConfig | None = None
    http: HttpConfig | None = None
    ocpp: OcppConfig | None = None
    mqtt: SiteMqttConfig | None = None
    # By the name of a device in the device file.
    equipment: dict[str, EquipmentConfig] = field(default_factory=dict)
    local_meter: DeviceConfig | None = None
    fallback_limit: FallbackLimit | None = None
    # The time that the devices and the local meter need to show a new set-point.
    settling_time_s: Seconds = 5.0


@dataclass(frozen=True)
class SiteSetup:
    config_path: Path
    config: SiteConfig
    members: Members
    index: int
    key: SigningKey
    specification: SiteSpecification
    device_names: list[str]
    timezone: ZoneInfo
    meter_keys: frozenset[PublicKey]
    # That of `meter_card`, which the ledger may not know yet.
    new_meter_key: PublicKey | None
    warnings: tuple[str, ...] = ()
    handovers: Handovers = ()

    @property
    def genesis(self) -> Genesis:
        return self.members.genesis

    @property
    def state_directory(self) -> Path:
        return self.resolve_path(self.config.state_directory)

    def resolve_path(self, value: str) -> Path:
        return resolve_path(self.config_path, value)


def load_site_setup(
    path: Path, members: Members | None = None, may_await_increase: bool = False
) -> SiteSetup:
    """By default the members are those that `site init` stored, so the agent starts without a validator.

    With `may_await_increase`, a connection limit above the card's is lowered to that, with a warning.
    """
    config = read_toml(path, SiteConfig)
    genesis, key = credentials = config.load_credentials(path, KeyRole.BIDDING)
    members = members or read_roster_file(resolve_path(path, config.state_directory), genesis)
    index_by_key = {card.bidding_key: index for index, card in enumerate(members.sites)}
    if (index := index_by_key.get(key.public_key)) is None:
        raise InputError(
            f"{path}, `key`: no site of district {format_fingerprint(genesis.fingerprint)} has this bidding "
            "key; use the key of your card and its genesis or, after a change of membership, run `site init`"
        )
    devices_path = resolve_path(path, config.devices)
    specification = read_device_file(devices_path)
    check_private_file(devices_path)
    card, warnings = members.sites[index], []
    if may_await_increase and (approved := _apply_card_limits(specification, card)) != specification:
        specification = approved
        warnings.append(
            f"{devices_path}: a connection limit is above that of the site's card, so the card's applies; "
            "restart the agent once `member propose raise-limit` is approved and a validator is reachable"
        )
        _logger.warning("%s", warnings[-1])
    _check_against_card(devices_path, specification, card)
    check_tariff(str(devices_path), specification, members.shared_limit_site is not None)
    if config.optimizer is not None and specification.devices:
        raise InputError(f"{devices_path}: remove the devices, since `optimizer` plans the whole site")
    check_settings(
        path, config.forecast, list_column_names([specification]), genesis.parameters.account_unit.value
    )
    new_meter_key = None
    if config.meter_card is not None:
        new_meter_key = read_meter_card(resolve_path(path, config.meter_card)).key
    names, timezone = list_device_names(devices_path, specification), load_timezone(path, config.timezone)
    return SiteSetup(
        path,
        config,
        members,
        index,
        key,
        specification,
        names,
        timezone,
        frozenset({card.meter.key, new_meter_key or card.meter.key}),
        new_meter_key,
        tuple(warnings),
        credentials.read_handovers(),
    )


def _apply_card_limits(site: SiteSpecification, card: SiteCard) -> SiteSpecification:
    """Lower each connection limit that exceeds the card's."""
    electricity, heat = (
        ConnectionLimits(
            limits.max_draw_kw if limits.upper_w <= bounds.max_draw_w else bounds.max_draw_w / 1000,
            limits.max_supply_kw if -limits.lower_w <= bounds.max_supply_w else bounds.max_supply_w / 1000,
        )
        for limits, bounds in zip(site.limits, card.bounds, strict=True)
    )
    return replace(site, electricity=electricity, heat=heat)


def _check_against_card(path: Path, site: SiteSpecification, card: SiteCard) -> None:
    for subject, is_equal in (
        ("`id`", site.id == card.site_id),
        ("`feeder`", site.feeder == card.feeders[0]),
        ("`heat_feeder`", site.feeders == card.feeders),
        ("the presence of a `grid` device", is_grid_connection(site) == card.is_grid_connection),
    ):
        if not is_equal:
            raise InputError(
                f"{path}: {subject} differs from the card of site {card.site_id!r}; "
                "restore the value that `gridquorum genesis show` prints"
            )
    if create_bounds(site) != card.bounds:
        raise LimitMismatchError(
            f"{path}: a connection limit differs from the card of site {card.site_id!r}; restore the value "
            "that `gridquorum member list` prints, or see `member propose raise-limit`"
        )
