"""What every party's config holds: its district and its key."""

from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec

from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.config.key_files import KeyRole, read_key_file
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey

PathText = Annotated[str, msgspec.Meta(min_length=1)]


class Credentials(NamedTuple):
    genesis: Genesis
    key: SigningKey


class ClientConfig(msgspec.Struct, frozen=True, kw_only=True):
    """Ignores other keys, so a site's config also serves as a client's."""

    genesis: PathText
    key: PathText
    fingerprint: str | None = None

    def load_credentials(self, config_path: Path, role: KeyRole | None = None) -> Credentials:
        genesis = read_genesis_file(resolve_path(config_path, self.genesis), self.fingerprint)
        return Credentials(genesis, read_key_file(resolve_path(config_path, self.key), role))


def resolve_path(config_path: Path, value: str) -> Path:
    """A relative path in a config starts at the config's directory, not at the working directory."""
    return config_path.parent / Path(value).expanduser()
