"""The district's members and terms: the genesis with the ledger's changes, as everybody derives it."""

from collections.abc import Iterable
from copy import copy
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.changes import (
    AppliedChange,
    Change,
    ConnectionIncrease,
    FeederAddition,
    FeederInsertion,
    FeederLimits,
    GridReplacement,
    KeyReplacement,
    MeteredJoin,
    MeterExchange,
    ParameterChange,
    Recovery,
    RosterReference,
    SeatReplacement,
    SiteExit,
    SiteJoin,
    Upgrade,
)
from gridquorum.protocol.encoding import MAX_COUNTER, PublicKey, decode, decode_vector64, encode
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.feeder_parents import load_parents
from gridquorum.protocol.founding_limits import load_limits
from gridquorum.protocol.genesis import UNUSABLE_KEY, FeederCard, Genesis, MeterCard, SiteCard, ValidatorCard
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.shared_limit import create_limit_card, list_signed_cards
from gridquorum.protocol.stored_parameters import replace_parameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, VECTOR_SHAPE, Int64Array


class Members:
    """Not modified after its creation. A card whose key was replaced no longer has a valid signature."""

    def __init__(self, genesis: Genesis, changes: Iterable[AppliedChange] = ()) -> None:
        self.genesis = genesis
        self.changes: tuple[AppliedChange, ...] = ()
        self.validators = list(genesis.validators)
        self.feeders: list[FeederCard] = []
        # By feeder; None below the district itself.
        self.feeder_parents = load_parents(genesis)
        self.parameters = genesis.parameters
        self.epochs = Epochs.from_genesis(genesis)
        self.auditor_keys = list(genesis.auditor_keys)
        self.sites: list[SiteCard] = []
        # By site: every bidding and meter key that it has had.
        self.site_signers: list[set[PublicKey]] = []
        # By site that has joined: the height of that change.
        self.join_heights: dict[int, int] = {}
        # By site that has joined: the time from which its meter's energy is billed.
        self.metering_starts_ms: dict[int, int] = {}
        # By site that has left: the interval of its final bill, which no plan with its bids covers.
        self.final_intervals: dict[int, int] = {}
        # By site that has left, and for a shared limit: the first interval in which no meter of it counts.
        self.unmetered_intervals: dict[int, int] = {}
        # By successor of a grid connection: the first interval that its predecessor's meter does not measure.
        self.takeover_intervals: dict[int, int] = {}
        # By meter number.
        self.service_counts: dict[int, int] = {}
        # By feeder, oldest first.
        self.feeder_limits: dict[int, list[FeederLimits]] = {
            item.feeder: [item] for item in load_limits(genesis)
        }
        self.parameter_revision = 0
        # Including the revoked ones.
        self.used_keys = {
            *genesis.auditor_keys,
            *(key for card in genesis.validators for key in list_keys(card)),
        }
        # Those of `used_keys` that only a meter exchange has named. Nothing here shows who holds them.
        self.exchanged_keys: set[PublicKey] = set()
        # By exchanged key that a change has taken: that change's height, and the sites that had the key.
        self.released_keys: dict[PublicKey, tuple[int, list[int]]] = {}
        # By meter number: whether it is a check meter, and the index of its feeder or site.
        self._meter_locations: list[tuple[bool, int]] = []
        # By case-folded id.
        self._site_indexes: dict[str, int] = {}
        for site in genesis.sites:
            self._add_site(site)
        for feeder in genesis.feeders:
            self._add_feeder(feeder)
        # A genesis ends with that card.
        has_shared_limit = bool(genesis.sites) and genesis.sites[-1].is_shared_limit
        self.shared_limit_site = len(genesis.sites) - 1 if has_shared_limit else None
        if self.shared_limit_site is not None:
            self.unmetered_intervals[self.shared_limit_site] = genesis.first_interval
        self._apply_changes(tuple(changes))

    @classmethod
    def decode(cls, genesis: Genesis, leaves: Iterable[bytes]) -> "Members":
        """`leaves` must have been verified against a finalized header."""
        return cls(genesis, (decode(leaf, AppliedChange) for leaf in leaves))

    def extend_changes(self, changes: Iterable[AppliedChange]) -> "Members":
        """Return the members after further `changes`, without repeating the earlier ones.

        Only the attributes are copied, so a change must replace their items instead of modifying them.
        """
        members = Members.__new__(Members)
        for name, value in vars(self).items():
            if not hasattr(Members, name):  # That skips the cached properties.
                setattr(members, name, copy(value) if isinstance(value, list | dict | set) else value)
        members._apply_changes(tuple(changes))
        return members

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
                *(
                    key
                    for card in list_signed_cards(self.sites)
                    for key in (card.owner_key, card.bidding_key)
                ),
            )
        )

    @cached_property
    def client_keys(self) -> frozenset[PublicKey]:
        """The keys that may connect. A site that has left keeps them, to read its bills."""
        return self.replaceable_keys | {card.key for card in self.list_meters()}

    @cached_property
    def former_meter_keys(self) -> frozenset[PublicKey]:
        """Those of the sites that have left, which no exchange can replace."""
        return frozenset(self.sites[site].meter.key for site in self.final_intervals) - {UNUSABLE_KEY}

    @cached_property
    def final_intervals_by_key(self) -> dict[PublicKey, int]:
        """By key that only sites which have left have: the interval of the last one's final bill."""
        intervals = sorted(self.final_intervals.items(), key=lambda item: item[1])
        by_key = {key: interval for site, interval in intervals for key in list_keys(self.sites[site])}
        sites = (card for site, card in enumerate(self.sites) if site not in self.final_intervals)
        cards: list[SiteCard | FeederCard | ValidatorCard] = [*sites, *self.feeders, *self.validators]
        for card in cards:
            for key in list_keys(card):
                by_key.pop(key, None)
        return {key: interval for key, interval in by_key.items() if key not in self.auditor_keys}

    @cached_property
    def sites_by_reader_key(self) -> dict[PublicKey, int]:
        """The first site that has the key as its owner or bidding key."""
        cards = reversed(list(enumerate(self.sites)))
        return {key: site for site, card in cards for key in (card.owner_key, card.bidding_key)}

    @cached_property
    def feeder_indexes(self) -> dict[str | None, int]:
        """By name."""
        return {card.feeder: index for index, card in enumerate(self.feeders)}

    def get_site_feeders(self, card: SiteCard) -> tuple[int | None, ...]:
        """Return by market the feeder to which the site is attached."""
        return tuple(map(self.feeder_indexes.get, card.feeders))

    def get_site_premiums(self, site: int, premiums: Iterable[tuple[int, bytes]]) -> Int64Array:
        """Sum the feeders' encoded `premiums` along the site's path in each market."""
        by_feeder, total = dict(premiums), np.zeros(VECTOR_SHAPE, np.int64)
        for market, site_feeder in enumerate(self.get_site_feeders(self.sites[site])):
            for feeder in by_feeder.keys() & self.list_feeder_path(site_feeder):
                total[market] += decode_vector64(by_feeder[feeder])[market]
        return total

    def list_feeder_path(self, feeder: int | None) -> list[int]:
        """Return `feeder` and its ancestors."""
        return [] if feeder is None else [feeder, *self.list_feeder_path(self.feeder_parents[feeder])]

    @property
    def agent_count(self) -> int:
        """The number of sites that have not left, and have an agent."""
        return len(self.sites) - len(self.final_intervals) - (self.shared_limit_site is not None)

    def list_meters(self) -> list[MeterCard]:
        """In the order of `get_meter_index`."""
        return [*(card.meter for card in self.sites), *(card.check_meter for card in self.feeders)]

    def get_exited_sites(self, interval: int) -> set[int]:
        """Return the sites whose exit has taken effect by `interval`, so that their rows are 0."""
        return {site for site, last in self.final_intervals.items() if last - HORIZON <= interval}

    def get_meter_index(self, number: int) -> int:
        """Numbers count meters in the order of their addition. Indexes put all sites first."""
        if number >= len(self._meter_locations):
            return number
        is_check_meter, index = self._meter_locations[number]
        return len(self.sites) + index if is_check_meter else index

    def find_site(self, site_id: str) -> int | None:
        """Ids that differ only in letter case are equal."""
        return self._site_indexes.get(site_id.casefold())

    def list_grid_sites(self) -> list[int]:
        """Oldest first. All but the last have been replaced."""
        return [site for site, card in enumerate(self.sites) if card.is_grid_connection]

    def get_holder_intervals(self, site: int) -> range:
        """Return those in which `site` holds the connection to the utility."""
        if site not in self.list_grid_sites() or site == self.shared_limit_site:
            return range(0)
        return range(self.takeover_intervals.get(site, 0), self.unmetered_intervals.get(site, MAX_COUNTER))

    def rewind(self, height: int) -> "Members":
        """Return the members under which the block at `height` was executed."""
        changes = [applied for applied in self.changes if applied.height < height]
        return self if len(changes) == len(self.changes) else Members(self.genesis, changes)

    def has_leaf(self, site: int, height: int) -> bool:
        """Whether the schedule or the bills of the block at `height` include the site."""
        return self.join_heights.get(site, 0) < height

    def is_outdated(self, reference: RosterReference | None) -> bool:
        return reference is not None and reference.change_count > len(self.changes)

    def _apply_changes(self, changes: tuple[AppliedChange, ...]) -> None:
        self.changes += changes
        for applied in changes:
            self._apply_change(applied)
        if self.shared_limit_site is not None:
            self.sites[self.shared_limit_site] = create_limit_card(self.sites)

    def _apply_change(self, applied: AppliedChange) -> None:
        change, next_interval = applied.change, applied.time_ms // INTERVAL_MS + 1
        for key in self.exchanged_keys.intersection(list_new_keys(change)):
            self._release_meter_key(key, applied.height)
        self.used_keys.update(list_new_keys(change))
        match change:
            case SiteJoin() | GridReplacement():
                for site in self.list_grid_sites()[-1:] if change.card.is_grid_connection else ():
                    self.final_intervals[site] = next_interval + HORIZON
                    # The successor's meter measures the same flow.
                    self.unmetered_intervals[site] = next_interval
                    self.takeover_intervals[len(self.sites)] = next_interval
                start_ms = applied.time_ms if isinstance(change, SiteJoin) else next_interval * INTERVAL_MS
                if isinstance(change, MeteredJoin):
                    start_ms = min(change.start_ms, start_ms)
                self.metering_starts_ms[len(self.sites)] = start_ms
                self.join_heights[len(self.sites)] = applied.height
                self._add_site(change.card)
            case SiteExit(site=site):
                self.final_intervals[site] = next_interval + HORIZON
                self.unmetered_intervals[site] = self.final_intervals[site] + 1
            case KeyReplacement():
                self._replace_key(change.revoked_key, change.new_key)
            case SeatReplacement():
                self.validators[change.seat] = change.card
                self.epochs = self.epochs.hand_over(applied.height, change)
            case Upgrade() | Recovery():
                self.epochs = self.epochs.hand_over(applied.height, change)
            case ParameterChange():
                self.parameters = replace_parameters(self.parameters, change.values)
                self.parameter_revision += 1
            case FeederAddition():
                self.feeder_parents.append(change.parent if isinstance(change, FeederInsertion) else None)
                for child in change.children if isinstance(change, FeederInsertion) else ():
                    self.feeder_parents[child] = len(self.feeders)
                self._add_feeder(change.card)
            case FeederLimits():
                self.feeder_limits[change.feeder] = [*self.feeder_limits.get(change.feeder, ()), change]
            case ConnectionIncrease():
                self._increase_connection(change.card)
            case MeterExchange():
                self._exchange_meter(change)

    def _add_site(self, card: SiteCard) -> None:
        self._meter_locations.append((False, len(self.sites)))
        self._site_indexes.setdefault(card.site_id.casefold(), len(self.sites))
        self.sites.append(card)
        self.site_signers.append({card.bidding_key, card.meter.key})
        self.used_keys.update(list_keys(card))

    def _add_feeder(self, card: FeederCard) -> None:
        self._meter_locations.append((True, len(self.feeders)))
        self.feeders.append(card)
        self.used_keys.update(list_keys(card))

    def _increase_connection(self, card: SiteCard) -> None:
        site = self._site_indexes[card.site_id.casefold()]
        meter = self.sites[site].meter
        meter = meter.replace_rating(map(max, meter.rating_w, card.meter.rating_w))
        self.sites[site] = replace(self.sites[site], bounds=card.bounds, meter=meter)

    def _replace_key(self, revoked_key: PublicKey, new_key: PublicKey | None) -> None:
        if revoked_key in self.auditor_keys:
            self.auditor_keys.remove(revoked_key)
            self.auditor_keys += [new_key] if new_key else []
        for index in self.final_intervals:
            if (meter := self.sites[index].meter).key == revoked_key:
                self._set_meter(index, replace(meter, key=UNUSABLE_KEY))
        if new_key is None:
            return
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
                self.site_signers[index] = self.site_signers[index] | {new_key}

    def _exchange_meter(self, exchange: MeterExchange) -> None:
        index = self.get_meter_index(exchange.meter)
        # The approved rating limits that of every successor, and only a quorum's record can exceed it.
        ratings_w = tuple(map(max, exchange.card.rating_w, self._get_meter(index).rating_w))
        card = exchange.card.replace_rating(ratings_w)
        self.service_counts[exchange.meter] = exchange.service_count
        if card.key not in self.used_keys:
            self.used_keys.add(card.key)
            self.exchanged_keys.add(card.key)
        self._set_meter(index, card)
        if index < len(self.sites):
            self.site_signers[index] = self.site_signers[index] | {card.key}

    def _release_meter_key(self, key: PublicKey, height: int) -> None:
        """An approved change takes the key from an exchange that only claimed it."""
        self.exchanged_keys.remove(key)
        sites = [site for site, signers in enumerate(self.site_signers) if key in signers]
        self.released_keys[key] = (height, sites)
        for site in sites:
            self.site_signers[site] = self.site_signers[site] - {key}
        for index, card in enumerate(self.list_meters()):
            if card.key == key:
                self._set_meter(index, replace(card, key=UNUSABLE_KEY))

    def _get_meter(self, index: int) -> MeterCard:
        feeder = index - len(self.sites)
        return self.sites[index].meter if feeder < 0 else self.feeders[feeder].check_meter

    def _set_meter(self, index: int, card: MeterCard) -> None:
        if (feeder := index - len(self.sites)) >= 0:
            self.feeders[feeder] = replace(self.feeders[feeder], check_meter=card)
        else:
            self.sites[index] = replace(self.sites[index], meter=card)


def list_keys(card: SiteCard | FeederCard | ValidatorCard) -> list[PublicKey]:
    if isinstance(card, SiteCard):
        return [card.owner_key, card.bidding_key, card.meter.key]
    if isinstance(card, FeederCard):
        return [card.owner_key, card.check_meter.key]
    return [card.owner_key, card.signing_key, card.tls_key]


def list_new_keys(change: Change) -> list[PublicKey]:
    """Return the keys that an approved change puts into use."""
    if isinstance(change, SiteJoin | GridReplacement | FeederAddition | SeatReplacement):
        return list_keys(change.card)
    return [change.new_key] if isinstance(change, KeyReplacement) and change.new_key else []
