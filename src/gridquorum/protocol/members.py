"""The district's members: the genesis with the ledger's changes. Validators and clients derive the same."""

from collections.abc import Iterable
from functools import cached_property

from msgspec.structs import replace

from gridquorum.protocol.changes import (
    AppliedChange,
    KeyReplacement,
    MeterExchange,
    RosterReference,
    SeatReplacement,
    SiteExit,
    SiteJoin,
)
from gridquorum.protocol.encoding import PublicKey, decode, encode
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.genesis import Genesis, MeterCard, SiteCard
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.units import HORIZON, INTERVAL_MS


class Members:
    """Not modified after its creation. A card whose key was replaced no longer has a valid signature."""

    def __init__(self, genesis: Genesis, changes: Iterable[AppliedChange] = ()) -> None:
        self.genesis, self.changes = genesis, tuple(changes)
        self.validators, self.feeders = list(genesis.validators), list(genesis.feeders)
        self.parameters = genesis.parameters
        self.epochs = Epochs.from_genesis(genesis)
        self.auditor_keys = list(genesis.auditor_keys)
        self.sites: list[SiteCard] = []
        # By site: every bidding and meter key that it has had.
        self.site_signers: list[set[PublicKey]] = []
        # By site that has joined: the height of that change.
        self.join_heights: dict[int, int] = {}
        # By site that has left: the interval of its final bill, which no plan with its bids covers.
        self.final_intervals: dict[int, int] = {}
        # By meter number.
        self.service_counts: dict[int, int] = {}
        # Including the revoked ones.
        self.used_keys = {
            *genesis.auditor_keys,
            *(key for card in genesis.validators for key in (card.owner_key, card.signing_key, card.tls_key)),
            *(key for card in genesis.feeders for key in (card.owner_key, card.check_meter.key)),
        }
        for card in genesis.sites:
            self._add_site(card)
        for applied in self.changes:
            self._apply_change(applied)

    @classmethod
    def decode(cls, genesis: Genesis, leaves: Iterable[bytes]) -> "Members":
        """`leaves` must have been verified against a finalized header."""
        return cls(genesis, (decode(leaf, AppliedChange) for leaf in leaves))

    @cached_property
    def document(self) -> Document:
        return Document(map(encode, self.changes))

    @cached_property
    def reference(self) -> RosterReference | None:
        if not self.changes:
            return None
        return RosterReference(len(self.changes), self.changes[-1].height, self.document.root)

    @cached_property
    def replaceable_keys(self) -> frozenset[PublicKey]:
        return frozenset(
            (
                *self.auditor_keys,
                *(card.owner_key for card in self.validators),
                *(card.owner_key for card in self.feeders),
                *(key for card in self.sites for key in (card.owner_key, card.bidding_key)),
            )
        )

    @cached_property
    def client_keys(self) -> frozenset[PublicKey]:
        """The keys that may connect. A site that has left keeps them, to read its bills."""
        return self.replaceable_keys | {card.key for card in self.list_meters()}

    def list_meters(self) -> list[MeterCard]:
        """In the order of `get_meter_index`."""
        return [*(card.meter for card in self.sites), *(card.check_meter for card in self.feeders)]

    def get_meter_index(self, number: int) -> int:
        """A number never changes: founding sites, feeders, joined sites. Indexes put all sites first."""
        founding_count, feeder_count = len(self.genesis.sites), len(self.feeders)
        if number < founding_count:
            return number
        if number < founding_count + feeder_count:
            return number + len(self.join_heights)
        return number - feeder_count

    def has_leaf(self, site: int, height: int) -> bool:
        """Whether the schedule or the bills of the block at `height` include the site."""
        return self.join_heights.get(site, 0) < height

    def is_outdated(self, reference: RosterReference | None) -> bool:
        return reference is not None and reference.change_count > len(self.changes)

    def _apply_change(self, applied: AppliedChange) -> None:
        match change := applied.change:
            case SiteJoin():
                self.join_heights[len(self.sites)] = applied.height
                self._add_site(change.card)
            case SiteExit():
                self.final_intervals[change.site] = applied.time_ms // INTERVAL_MS + 1 + HORIZON
            case KeyReplacement():
                self._replace_key(change.revoked_key, change.new_key)
            case SeatReplacement(seat=seat, card=card):
                self.validators[seat] = card
                self.used_keys.update((card.owner_key, card.signing_key, card.tls_key))
                self.epochs = self.epochs.replace_seat(applied.height, change)
            case MeterExchange():
                self._exchange_meter(change)

    def _add_site(self, card: SiteCard) -> None:
        self.sites.append(card)
        self.site_signers.append({card.bidding_key, card.meter.key})
        self.used_keys.update(list_site_keys(card))

    def _replace_key(self, revoked_key: PublicKey, new_key: PublicKey | None) -> None:
        if revoked_key in self.auditor_keys:
            self.auditor_keys.remove(revoked_key)
            self.auditor_keys += [new_key] if new_key else []
        if new_key is None:
            return
        self.used_keys.add(new_key)
        for index, validator in enumerate(self.validators):
            if validator.owner_key == revoked_key:
                self.validators[index] = replace(validator, owner_key=new_key)
        for index, feeder in enumerate(self.feeders):
            if feeder.owner_key == revoked_key:
                self.feeders[index] = replace(feeder, owner_key=new_key)
        for index, site in enumerate(self.sites):
            if site.owner_key == revoked_key:
                self.sites[index] = replace(site, owner_key=new_key)
            elif site.bidding_key == revoked_key:
                self.sites[index] = replace(site, bidding_key=new_key)
                self.site_signers[index].add(new_key)

    def _exchange_meter(self, exchange: MeterExchange) -> None:
        index = self.get_meter_index(exchange.meter)
        # The first meter's rating stays, since it limits that of every successor.
        card = replace(exchange.card, rating_w=self.list_meters()[index].rating_w)
        self.service_counts[exchange.meter] = exchange.service_count
        self.used_keys.add(card.key)
        if (feeder := index - len(self.sites)) >= 0:
            self.feeders[feeder] = replace(self.feeders[feeder], check_meter=card)
        else:
            self.sites[index] = replace(self.sites[index], meter=card)
            self.site_signers[index].add(card.key)


def list_site_keys(card: SiteCard) -> list[PublicKey]:
    return [card.owner_key, card.bidding_key, card.meter.key]
