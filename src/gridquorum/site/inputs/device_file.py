"""A site's private device file, and the public card that follows from it."""

import unicodedata
from pathlib import Path
from typing import Annotated, Any

import msgspec

from gridquorum.config.toml_files import read_toml
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import Bounds, MeterCard, SiteCard, sign_card
from gridquorum.protocol.keys import SigningKey
from gridquorum.site.specification import ConnectionLimits, Grid, SiteSpecification


class _Layout(msgspec.Struct):
    sites: Any = None


class _ScenarioExcerpt(msgspec.Struct, forbid_unknown_fields=True):
    sites: Annotated[tuple[SiteSpecification, ...], msgspec.Meta(min_length=1, max_length=1)]


def read_device_file(path: Path) -> SiteSpecification:
    """The site's keys are at the top level, or in one `[[sites]]` table as copied from a scenario."""
    if read_toml(path, _Layout).sites is None:
        return read_toml(path, SiteSpecification)
    return read_toml(path, _ScenarioExcerpt).sites[0]


def is_grid_connection(site: SiteSpecification) -> bool:
    return any(isinstance(device, Grid) for device in site.devices)


def check_tariff(location: str, site: SiteSpecification, has_shared_limit: bool) -> None:
    """Raise an InputError unless the plan counts the site's electricity at one tariff."""
    if site.tariff is not None and not has_shared_limit:
        raise InputError(
            f"{location}: remove `tariff`, since a district without a `shared_limit` bills the energy itself"
        )
    if has_shared_limit and is_grid_connection(site):
        raise InputError(
            f"{location}: behind a `shared_limit`, a site has a `tariff` instead of a `grid` device"
        )
    if has_shared_limit and site.tariff is None and site.devices and site.electricity != ConnectionLimits():
        raise InputError(
            f"{location}: behind a `shared_limit`, a site needs its supplier's prices, or it would plan as "
            "if energy were free; add a line such as `tariff = { import_price = 0.25, export_price = 0.05 }`"
        )


def create_bounds(site: SiteSpecification) -> tuple[Bounds, Bounds]:
    electricity, heat = (Bounds(limits.upper_w, -limits.lower_w) for limits in site.limits)
    return electricity, heat


def create_site_card(
    site: SiteSpecification, owner_key: SigningKey, bidding_key: PublicKey, meter: MeterCard
) -> SiteCard:
    """Of the devices, the card reveals only whether the site is the grid connection."""
    card = SiteCard(
        site_id=site.id,
        owner_key=owner_key.public_key,
        bidding_key=bidding_key,
        meter=meter,
        feeder=site.feeder if site.heat_feeder in (None, site.feeder) else site.feeders,
        is_grid_connection=is_grid_connection(site),
        bounds=create_bounds(site),
    )
    return sign_card(card, owner_key)


def list_device_names(path: Path, site: SiteSpecification) -> list[str]:
    """A device's default name is its type, never its index, which an edit of the file would shift."""
    names = [device.name or device.type_name for device in site.devices]
    for index, name in enumerate(names):
        # The name becomes one level of an MQTT topic.
        if any(map(_is_control_character, name)) or name != name.strip() or set(name) & set("/+#"):
            raise InputError(
                f"{path}, device {index + 1}: `name` = {name!r} must not contain / + # or a control "
                "character, or begin or end with a space"
            )
        if name in names[:index]:
            raise InputError(
                f"{path}: devices {names.index(name) + 1} and {index + 1} are both called {name!r}; "
                "give each its own `name`"
            )
    return names


def _is_control_character(character: str) -> bool:
    """MQTT disallows controls and noncharacters. The joiners in emoji and in some scripts are neither."""
    code = ord(character)
    is_noncharacter = 0xFDD0 <= code <= 0xFDEF or code & 0xFFFE == 0xFFFE
    reorders_text = unicodedata.bidirectional(character) in ("LRO", "RLO", "LRE", "RLE", "LRI", "RLI", "FSI")
    return is_noncharacter or reorders_text or unicodedata.category(character) in ("Cc", "Cs", "Zl", "Zp")
