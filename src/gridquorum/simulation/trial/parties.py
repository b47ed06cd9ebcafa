"""Writes and initializes the files of a trial's validators and sites, as their operators would."""

import datetime
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, format_fingerprint
from gridquorum.config.key_files import KeyRole, encode_key_file
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.members import Members
from gridquorum.simulation.trial.founding import Trial
from gridquorum.site.inputs.input_checks import LEVEL_KEYS, list_column_names
from gridquorum.site.inputs.profile_units import Unit
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.service import initialize_site
from gridquorum.site.specification import SiteSpecification
from gridquorum.validator.hosting.config import load_validator_setup
from gridquorum.validator.hosting.service import initialize_validator


def prepare_validator(trial: Trial, index: int, data_directory: Path) -> Path:
    """Return the path of the config. A validator that has one is left as it is."""
    keys = trial.district.keys.validators[index]
    path = data_directory / f"validator-{index:02}" / "validator.toml"
    if not path.exists():
        _write_keys(
            path.parent, {KeyRole.OWNER: keys.owner, KeyRole.SIGNING: keys.signing, KeyRole.TLS: keys.tls}
        )
        config = {
            "key": KeyRole.SIGNING.file_name,
            "tls_key": KeyRole.TLS.file_name,
            "data_directory": "data",
        }
        _write_config(trial, path, config)
        initialize_validator(load_validator_setup(path, Members(trial.district.genesis)))
    return path


def prepare_site(trial: Trial, index: int, data_directory: Path) -> Path:
    """Return the path of the config. A site that has one is left as it is."""
    keys = trial.district.keys.sites[index]
    path = data_directory / f"site-{index:04}" / "site.toml"
    if not path.exists():
        _write_keys(path.parent, {KeyRole.OWNER: keys.owner, KeyRole.BIDDING: keys.bidding})
        _write_toml(path.with_name("devices.toml"), trial.scenario.sites[index])
        config = {
            "key": KeyRole.BIDDING.file_name,
            "devices": "devices.toml",
            "timezone": trial.scenario.timezone,
            "state_directory": "state",
            "http": {"port": trial.get_agent_port(index)},
            "forecast": {"units": _declare_units(trial.scenario.sites[index])},
        }
        _write_config(trial, path, config)
        initialize_site(load_site_setup(path, Members(trial.district.genesis)))
    return path


def _declare_units(site: SiteSpecification) -> dict[str, Unit]:
    """The buildings send converted values, so every column has the factor 1, whatever its name says."""
    level_names = list_column_names([site], LEVEL_KEYS)
    return {name: "kwh" if name in level_names else "kw" for name in sorted(list_column_names([site]))}


def _write_keys(directory: Path, keys: dict[KeyRole, SigningKey]) -> None:
    directory.mkdir(0o700, exist_ok=True)
    for role, key in keys.items():
        replace_file(directory / role.file_name, encode_key_file(key, role), PRIVATE_MODE)


def _write_config(trial: Trial, path: Path, config: dict[str, Any]) -> None:
    fingerprint = format_fingerprint(trial.district.genesis.fingerprint)
    _write_toml(path, {"genesis": f"../{GENESIS_FILE_NAME}", "fingerprint": fingerprint, **config})


def _write_toml(path: Path, value: object) -> None:
    document = msgspec.to_builtins(value, builtin_types=(datetime.datetime, datetime.time))
    replace_file(path, tomli_w.dumps(_remove_none(document)).encode(), PRIVATE_MODE)


def _remove_none(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _remove_none(item) for key, item in value.items() if item is not None}
    return [_remove_none(item) for item in value] if isinstance(value, tuple | list) else value
