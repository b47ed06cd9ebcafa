"""What every party's config holds: its district and its key."""

import os
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec

from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.config.key_files import KeyRole, read_key_file
from gridquorum.config.toml_files import read_toml
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey

PathText = Annotated[str, msgspec.Meta(min_length=1, pattern=r"\A[^\x00]*\Z")]


class Credentials(NamedTuple):
    genesis: Genesis
    key: SigningKey


class ClientConfig(msgspec.Struct, frozen=True, kw_only=True):
    genesis: PathText
    key: PathText
    fingerprint: str | None = None

    def load_credentials(self, config_path: Path, role: KeyRole | None = None) -> Credentials:
        genesis = read_genesis_file(resolve_path(config_path, self.genesis), self.fingerprint)
        return Credentials(genesis, read_key_file(resolve_path(config_path, self.key), role))


class _PlainConfig(ClientConfig, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class _ServiceKeys(msgspec.Struct):
    devices: Any = None
    tls_key: Any = None


def read_client_config(path: Path) -> ClientConfig:
    """A site's or a validator's config also serves. Any other must not hide a misspelt `fingerprint`."""
    return read_toml(path, _PlainConfig if read_toml(path, _ServiceKeys) == _ServiceKeys() else ClientConfig)


def resolve_path(config_path: Path, value: str) -> Path:
    """A relative path in a config starts at the config's directory, not at the working directory."""
    return config_path.parent / os.path.expanduser(value)
