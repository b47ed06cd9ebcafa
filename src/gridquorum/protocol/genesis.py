"""The genesis: the founders' public cards and the market's parameters. Its digest identifies the district."""

from collections.abc import Iterable
from functools import cached_property
from typing import Annotated, Final, TypeVar

from msgspec import Meta, structs

from gridquorum.protocol.encoding import (
    ZERO_DIGEST,
    Counter,
    Digest,
    Name,
    PowerLimit,
    PublicKey,
    Record,
    Signature,
    encode,
    hash_record,
)
from gridquorum.protocol.keys import SIGNATURE_SIZE, Purpose, SigningKey, is_signature_valid
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.registers import (
    DEFAULT_SAMPLE_AGE_MS,
    MAX_RESOLUTION_WH,
    MAX_SAMPLE_AGE_MS,
    REGISTER_COUNT,
)
from gridquorum.protocol.stored_parameters import StoredParameters, load_parameters
from gridquorum.protocol.units import MARKET_COUNT

# It has small order, so libsodium accepts no signature under it.
UNUSABLE_KEY: Final = bytes(32)
_UNSIGNED = bytes(SIGNATURE_SIZE)
# The parts of a meter's specification.
_RESOLUTIONS = slice(MARKET_COUNT, MARKET_COUNT + REGISTER_COUNT)
_SAMPLE_AGES = slice(_RESOLUTIONS.stop, _RESOLUTIONS.stop + REGISTER_COUNT)


class Bounds(Record, frozen=True):
    """A connection's limits in one market."""

    max_draw_w: PowerLimit
    max_supply_w: PowerLimit

    def covers(self, other: "Bounds") -> bool:
        return self.max_draw_w >= other.max_draw_w and self.max_supply_w >= other.max_supply_w


class ValidatorCard(Record, frozen=True):
    name: Name
    owner_key: PublicKey
    signing_key: PublicKey
    tls_key: PublicKey
    host: Annotated[str, Meta(max_length=253)]
    port: Annotated[int, Meta(ge=1, le=65535)]
    signature: Signature = _UNSIGNED


class MeterCard(Record, frozen=True):
    """A meter with four registers: draw and supply in each market."""

    serial: Name
    key: PublicKey
    # The two ratings, then the four resolutions and the four sample ages. A card of release 0.3.0 or earlier
    # has only the ratings, and one field of either length keeps its signature valid.
    specification: tuple[Counter, ...]

    def __post_init__(self) -> None:
        if len(self.specification) not in (MARKET_COUNT, _SAMPLE_AGES.stop):
            raise ValueError(f"`specification` has {len(self.specification)} values; expected 2 or 10")
        if not 1 <= min(self.resolutions_wh) <= max(self.resolutions_wh) <= MAX_RESOLUTION_WH:
            raise ValueError(f"the resolutions {self.resolutions_wh} are not 1 to {MAX_RESOLUTION_WH} Wh")
        if max(self.max_sample_ages_ms) > MAX_SAMPLE_AGE_MS:
            raise ValueError(f"the sample ages {self.max_sample_ages_ms} exceed {MAX_SAMPLE_AGE_MS} ms")

    @classmethod
    def create(
        cls,
        serial: str,
        key: PublicKey,
        rating_w: Iterable[int],
        resolutions_wh: Iterable[int],
        max_sample_ages_ms: Iterable[int],
    ) -> "MeterCard":
        return cls(serial, key, (*rating_w, *resolutions_wh, *max_sample_ages_ms))

    @property
    def rating_w(self) -> tuple[int, ...]:
        """By market."""
        return self.specification[:MARKET_COUNT]

    @property
    def has_register_facts(self) -> bool:
        return len(self.specification) > MARKET_COUNT

    @property
    def resolutions_wh(self) -> tuple[int, ...]:
        """By register: its smallest increment."""
        return self.specification[_RESOLUTIONS] or (1,) * REGISTER_COUNT

    @property
    def max_sample_ages_ms(self) -> tuple[int, ...]:
        """By register: how long before a reading's time the meter may have updated its value."""
        return self.specification[_SAMPLE_AGES] or (DEFAULT_SAMPLE_AGE_MS,) * REGISTER_COUNT

    def replace_rating(self, rating_w: Iterable[int]) -> "MeterCard":
        return MeterCard(self.serial, self.key, (*rating_w, *self.specification[MARKET_COUNT:]))


class SiteCard(Record, frozen=True):
    site_id: Name
    owner_key: PublicKey
    bidding_key: PublicKey
    meter: MeterCard
    # A pair, by market, only if heat has another feeder. One field of either type keeps the layout.
    # msgspec 0.23 crashes on a union of a constrained str and a tuple of fixed length.
    feeder: Name | tuple[Name | None, ...] | None
    is_grid_connection: bool
    bounds: tuple[Bounds, Bounds]
    signature: Signature = _UNSIGNED

    def __post_init__(self) -> None:
        pair = self.feeder
        if isinstance(pair, tuple) and (len(pair) != MARKET_COUNT or pair[1] in (pair[0], None)):
            raise ValueError("`feeder` must be one name, or a pair whose second is another name")

    @property
    def is_shared_limit(self) -> bool:
        """See `shared_limit.py`."""
        return self.is_grid_connection and self.owner_key == UNUSABLE_KEY

    @property
    def feeders(self) -> tuple[str | None, ...]:
        """By market; None if the site is attached to the district itself."""
        return self.feeder if isinstance(self.feeder, tuple) else (self.feeder, self.feeder)


class FeederCard(Record, frozen=True):
    feeder: Name
    owner_key: PublicKey
    check_meter: MeterCard
    signature: Signature = _UNSIGNED


class AuditorCard(Record, frozen=True):
    """The genesis keeps only the key."""

    name: Name
    owner_key: PublicKey
    signature: Signature = _UNSIGNED


class SignedMeterCard(Record, frozen=True):
    """What a meter hands to the site or feeder that it measures. The genesis keeps only `meter`."""

    meter: MeterCard
    signature: Signature = _UNSIGNED

    @property
    def owner_key(self) -> PublicKey:
        return self.meter.key


Card = ValidatorCard | SiteCard | FeederCard | AuditorCard | SignedMeterCard
CardT = TypeVar("CardT", bound=Card)


def _encode_unsigned(card: CardT) -> bytes:
    return encode((type(card).__name__, structs.replace(card, signature=_UNSIGNED)))


def sign_card(card: CardT, owner_key: SigningKey) -> CardT:
    # Cards exist before the district does, so their signatures cannot bind its fingerprint.
    return structs.replace(card, signature=owner_key.sign(ZERO_DIGEST, Purpose.CARD, _encode_unsigned(card)))


def is_card_signed(card: CardT) -> bool:
    message = _encode_unsigned(card)
    return is_signature_valid(card.owner_key, card.signature, ZERO_DIGEST, Purpose.CARD, message)


class Genesis(Record, frozen=True, dict=True):
    """Its layout and that of the cards are permanent: the fingerprint and the signatures cover them."""

    name: Name
    # The first interval of the first plan; its solve starts in the interval before.
    first_interval: Counter
    validators: tuple[ValidatorCard, ...]
    sites: tuple[SiteCard, ...]
    feeders: tuple[FeederCard, ...]
    auditor_keys: tuple[PublicKey, ...]
    stored_parameters: StoredParameters
    # Views per term. A leader resigns in the second half, so half a term must hold the longest solve.
    # A term's first block may have to be empty, so a term of one view would order nothing.
    term_length: Annotated[int, Meta(ge=2, le=1 << 20)] = 4096

    @cached_property
    def parameters(self) -> MarketParameters:
        """Those at the founding. `Members.parameters` has the ones in force."""
        return load_parameters(self.stored_parameters)

    @cached_property
    def fingerprint(self) -> Digest:
        return hash_record(b"genesis", self)
