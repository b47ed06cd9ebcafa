"""A validator's config file."""

from dataclasses import dataclass
from pathlib import Path

from gridquorum.config.client_config import ClientConfig, PathText, resolve_path
from gridquorum.config.genesis_file import format_fingerprint
from gridquorum.config.key_files import KeyRole, read_key_file
from gridquorum.config.roster_file import read_roster, read_roster_file, read_stored_handovers
from gridquorum.config.toml_files import read_toml
from gridquorum.network.addresses import is_loopback
from gridquorum.protocol.changes import SeatReplacement
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import Genesis, ValidatorCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.proofs import Proof


class ValidatorConfig(ClientConfig, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`key` is the signing key. The port is the one on the validator's card."""

    tls_key: PathText
    data_directory: PathText
    # "" is every IPv4 and IPv6 address. "::" would be IPv6 alone.
    listen_host: str | None = None


@dataclass(frozen=True)
class ValidatorSetup:
    config_path: Path
    config: ValidatorConfig
    # As of `validator init`.
    members: Members
    index: int
    signing_key: SigningKey
    tls_key: SigningKey

    @property
    def genesis(self) -> Genesis:
        return self.members.genesis

    @property
    def card(self) -> ValidatorCard:
        return self.members.validators[self.index]

    @property
    def listen_host(self) -> str:
        """By default every address, since a router may forward the card's, unless that is loopback."""
        if self.config.listen_host is not None:
            return self.config.listen_host
        return self.card.host if is_loopback(self.card.host) else ""

    @property
    def may_be_new(self) -> bool:
        """False after a later replacement. That took a quorum, so this one has voted or can rejoin."""
        changes = (item.change for item in self.members.changes)
        cards = [change.card for change in changes if isinstance(change, SeatReplacement)]
        return not cards or cards[-1].signing_key == self.signing_key.public_key

    @property
    def marker_path(self) -> Path:
        return _get_marker_path(resolve_path(self.config_path, self.config.key), self.genesis)

    @property
    def data_directory(self) -> Path:
        return resolve_path(self.config_path, self.config.data_directory)

    def read_handovers(self) -> tuple[Proof, ...]:
        """Return the proofs in a successor's marker."""
        return read_stored_handovers(self.marker_path) if _has_roster(self.marker_path) else ()


def _get_marker_path(key_path: Path, genesis: Genesis) -> Path:
    return key_path.with_name(f"{key_path.name}.{genesis.fingerprint[:8].hex()}.initialized")


def _has_roster(marker_path: Path) -> bool:
    return marker_path.exists() and marker_path.stat().st_size > 0


def _read_stored_members(key_path: Path, genesis: Genesis) -> Members:
    """A successor's marker holds the roster with its card. Before release 0.3.0, a separate file did."""
    marker_path = _get_marker_path(key_path, genesis)
    if _has_roster(marker_path):
        return read_roster(marker_path, genesis)
    return read_roster_file(key_path.parent, genesis)


def read_tls_key(path: Path) -> SigningKey:
    """`path` is the validator's config."""
    return read_key_file(resolve_path(path, read_toml(path, ValidatorConfig).tls_key), KeyRole.TLS)


def load_validator_setup(path: Path, members: Members | None = None) -> ValidatorSetup:
    """By default the members are those that `validator init` stored beside the key."""
    config = read_toml(path, ValidatorConfig)
    genesis, signing_key = config.load_credentials(path, KeyRole.SIGNING)
    tls_key = read_tls_key(path)
    members = members or _read_stored_members(resolve_path(path, config.key), genesis)
    index_by_key = {card.signing_key: index for index, card in enumerate(members.validators)}
    if (index := index_by_key.get(signing_key.public_key)) is None:
        raise InputError(
            f"{path}, `key`: no validator of district {format_fingerprint(genesis.fingerprint)} has this "
            "signing key; use the keys from which your card was made, and the genesis that has the card. "
            "A successor first runs `validator init --owner-key`, once its proposal has been applied, "
            "and adds `--seat-only` if it has run before"
        )
    if members.validators[index].tls_key != tls_key.public_key:
        raise InputError(
            f"{path}, `tls_key`: not the key on the card of {members.validators[index].name}; "
            "use the tls.key that was made with the signing key"
        )
    return ValidatorSetup(path, config, members, index, signing_key, tls_key)
