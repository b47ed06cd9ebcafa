"""What every party's config holds: its district and its key."""

import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec

from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.config.handover_file import read_handover_file
from gridquorum.config.key_files import KeyRole, read_key_file
from gridquorum.config.toml_files import read_toml
from gridquorum.protocol.epochs import Handovers
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey

PathText = Annotated[str, msgspec.Meta(min_length=1, pattern=r"\A[^\x00]*\Z")]


@dataclass(frozen=True)
class Credentials:
    """Unpacks to `genesis` and `key`."""

    genesis: Genesis
    key: SigningKey
    genesis_path: Path | None = None

    def __iter__(self) -> Iterator[Any]:
        return iter((self.genesis, self.key))

    def read_handovers(self) -> Handovers:
        """Return the verified proofs that are stored beside the genesis file."""
        return read_handover_file(self.genesis_path, self.genesis) if self.genesis_path else ()


class ClientConfig(msgspec.Struct, frozen=True, kw_only=True):
    genesis: PathText
    key: PathText
    fingerprint: str | None = None

    def load_credentials(self, config_path: Path, role: KeyRole | None = None) -> Credentials:
        genesis_path = resolve_path(config_path, self.genesis)
        genesis = read_genesis_file(genesis_path, self.fingerprint)
        return Credentials(genesis, read_key_file(resolve_path(config_path, self.key), role), genesis_path)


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
