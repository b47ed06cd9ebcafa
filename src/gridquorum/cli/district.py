"""Options and helpers that the commands on an existing district share."""

from collections.abc import Coroutine, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from gridquorum.protocol.errors import InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.client import Reader
    from gridquorum.config.client_config import Credentials
    from gridquorum.protocol.genesis import SiteCard
    from gridquorum.protocol.members import Members

T = TypeVar("T")


DistrictPath = Annotated[
    Path,
    typer.Argument(metavar="DISTRICT", help="A genesis file, a party's config, or a simulation's output."),
]
KeyPath = Annotated[
    Path | None, typer.Option("--key", help="The member's key file; by default the config's.")
]
SiteId = Annotated[str | None, typer.Option("--site", help="For a simulation, instead of --key.")]
ReplicaAddress = Annotated[
    str | None, typer.Option("--replica", metavar="HOST:PORT", help="Read past heights from this replica.")
]
Fingerprint = Annotated[
    str | None, typer.Option(help="The district's fingerprint, which the genesis must have.")
]


def parse_address(option: str, text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if host.startswith("[") and host.endswith("]"):  # An IPv6 address, as in a URL.
        host = host[1:-1]
    if not host or "[" in host or "]" in host or not (port.isdecimal() and 0 < int(port) < 1 << 16):
        raise InputError(f"{option} is {text!r}; expected HOST:PORT")
    return host, int(port)


def find_feeder(members: "Members", name: str) -> int:
    from gridquorum.config.validation import suggest_name

    names = [card.feeder for card in members.feeders]
    if name not in names:
        raise InputError(f"the district has no feeder {name!r}{suggest_name(name, names)}")
    return names.index(name)


def find_site(sites: "Sequence[SiteCard]", site_id: str) -> int:
    for site, card in enumerate(sites):
        if card.site_id == site_id:
            return site
    from gridquorum.config.validation import suggest_name

    suggestion = suggest_name(site_id, (card.site_id for card in sites))
    raise InputError(f"the district has no site {site_id!r}{suggestion}")


def load_credentials(
    path: Path, fingerprint: str | None, key_path: Path | None, site_id: str | None = None
) -> "Credentials":
    """`path` is a genesis file, a party's config, or a simulation's output, which has its parties' keys."""
    from gridquorum.config.client_config import Credentials, read_client_config, resolve_path
    from gridquorum.config.genesis_file import GENESIS_FILE_NAME, read_genesis_file
    from gridquorum.config.key_files import read_key_file

    if path.is_dir():
        from gridquorum.simulation.launcher import output

        if key_path is None and not (path / output.KEYS).is_dir():
            raise InputError(f"{path}: not a simulation's output; pass a config, or a genesis file and --key")
        genesis = read_genesis_file(genesis_path := path / GENESIS_FILE_NAME, fingerprint)
        if key_path is None and site_id is not None:
            key_path = output.get_site_key_path(path, find_site(genesis.sites, site_id), site_id)
        key_path = key_path or path / output.KEYS / output.AUDITOR_KEY_FILE_NAME
    elif path.suffix.lower() == ".toml":
        config = read_client_config(path)
        genesis_path = resolve_path(path, config.genesis)
        genesis = read_genesis_file(genesis_path, fingerprint or config.fingerprint)
        key_path = key_path or resolve_path(path, config.key)
    else:
        genesis = read_genesis_file(genesis_path := path, fingerprint)
    if key_path is None:
        raise InputError("a genesis file needs --key")
    return Credentials(genesis, read_key_file(key_path), genesis_path)


def is_finished_run(path: Path) -> bool:
    if not path.is_dir():
        return False
    from gridquorum.simulation.launcher.output import REPORT_FILE_NAME

    return (path / REPORT_FILE_NAME).exists()


def create_reader(path: Path, credentials: "Credentials", replica: str | None = None) -> "Reader":
    from gridquorum.client import Reader, ReplicaReader, Verifier

    verifier = Verifier(credentials.genesis, credentials.read_handovers())
    address = None if replica is None else parse_address("--replica", replica)
    if not is_finished_run(path):
        return (
            ReplicaReader(verifier, credentials.key, address)
            if address
            else Reader(verifier, credentials.key)
        )
    from gridquorum.audit.copy_reader import CopyReader
    from gridquorum.simulation.run_audit import load_run

    return CopyReader(verifier, credentials.key, load_run(path).directories)


def read_members(path: Path, credentials: "Credentials") -> "Members":
    """Read the current members, to which the credentials' key must belong."""
    from gridquorum.client import ReadError
    from gridquorum.protocol.members import Members

    reader, (genesis, key) = create_reader(path, credentials), credentials
    cause = f"the key belongs to no member of district {genesis.name!r}"

    async def read_roster() -> Members:
        try:
            return (await reader.read_members()).value
        except ReadError as error:
            if key.public_key in Members(genesis).client_keys:
                raise
            raise InputError(
                f"{cause} (a new key needs an approved proposal), or no validator is reachable: {error}"
            ) from error

    members = run_reads(reader, read_roster())
    # Validators admit an exchanged meter's key while it may have a backlog.
    if key.public_key not in members.client_keys | members.exchanged_keys:
        raise InputError(cause)
    return members


def load_members(district_path: Path, fingerprint: str | None, key_path: Path | None) -> "Members":
    return read_members(district_path, load_credentials(district_path, fingerprint, key_path))


def run_reads(reader: "Reader", reads: Coroutine[Any, Any, T]) -> T:
    import asyncio

    from gridquorum.client import ReadError

    async def run_and_close() -> T:
        try:
            return await reads
        finally:
            reader.close()

    try:
        return asyncio.run(run_and_close())
    except ReadError as error:
        raise ServiceError(f"no validator gave a valid answer: {error}") from error
