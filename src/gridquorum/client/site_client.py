"""A site's client: it follows the rounds through a relay and f standbys.

A site's first relay is validator `site % n`. Its standbys are in an order derived from its key, so the sites
of a failed relay scatter. The site tells each standby which validators it prefers to that one. While all of
those are down or were silent for a round, that standby acts as the relay, so a paused validator costs its
sites one round at most. After a missed round the first standby pushes the request too, and after two all do.

The first standby also pushes each row. The others push a held row, and one that the site has asked for, which
it does when a solve takes long or shows that its relay withholds updates.
"""

import asyncio
from collections.abc import Callable, Container, Iterable
from typing import Final, NamedTuple

from gridquorum.client.client import Client
from gridquorum.client.links import get_round_trip_s
from gridquorum.client.notarizations import InvalidTagsError
from gridquorum.client.open_round import OpenRoundTracker
from gridquorum.client.outbox import SubmitResult, verify_receipt
from gridquorum.client.relay_monitor import RelayAction, RelayMonitor, ReturnPolicy
from gridquorum.client.verifier import MAX_CACHED_HEADER_COUNT, Verifier
from gridquorum.common.bounded_map import BoundedMap
from gridquorum.network import SystemClock
from gridquorum.protocol.authenticators import MacKey, create_authenticator, find_attesters
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import (
    EarlyRequest,
    RowRequest,
    ServerMessage,
    Submit,
    Subscribe,
    Update,
)
from gridquorum.protocol.encoding import Digest, encode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.merkle import Inclusion, get_leaf_index
from gridquorum.protocol.outcome import Request, ScheduleRow
from gridquorum.protocol.payloads import Bid

MAX_TRACKED_BID_COUNT: Final = 64
# Within the verifier's cache, so that replayed updates cannot keep a site checking certificates.
MAX_UPDATE_LAG: Final = MAX_CACHED_HEADER_COUNT // 2
# From a solve's first request until the site asks all standbys for its row: longer than a healthy re-solve.
ROW_TIMEOUT_MS: Final = 1000.0
ROW_TIMEOUT_MS_PER_SITE: Final = 0.5


class VerifiedRequest(NamedTuple):
    """The header of an early request is only notarized."""

    header: Header
    request: Request


class VerifiedRow(NamedTuple):
    """`header.outcome.schedule` names the schedule."""

    header: Header
    row: ScheduleRow

    @property
    def binding_interval(self) -> int | None:
        """None in the publishing block. The next one sets it, and a halt can delay that by any time."""
        schedule = self.header.outcome.schedule
        return None if schedule is None else schedule.binding_interval


class SiteClient(Client):
    """Calls `on_change` when `request` or `row` is new.

    A row is new twice: when it is published, and when a header says from which interval it binds.
    There is one call per iteration of the event loop, so a site with a backlog sees only the latest request.
    """

    has_standbys = True

    def __init__(
        self,
        verifier: Verifier,
        key: SigningKey,
        site: int,
        on_change: Callable[[], None],
        accepts_early_requests: bool = False,
    ) -> None:
        """With `accepts_early_requests` a round can have two requests, and each bid must name its `view`."""
        super().__init__(verifier, key, site % verifier.committee.size)
        self.site = site
        self.height = 0
        # The latest finalized header. With early requests, it stays behind during a solve.
        self.header: Header | None = None
        # Of the latest open round.
        self.request: VerifiedRequest | None = None
        self.row: VerifiedRow | None = None
        # Set this to get the receipts of bids. A bid is not retried once a newer round is open.
        self.on_bid_result: Callable[[Entry, SubmitResult], None] | None = None
        self._on_change = on_change
        self._mac_keys = self._derive_mac_keys()
        self._monitor = RelayMonitor(self.links.candidate_count)
        self._clock = SystemClock()
        self._accepts_early_requests = accepts_early_requests
        self._open_round = OpenRoundTracker()
        # The validators whose vote tags have been invalid, from the earliest on.
        self._signed_voters: tuple[int, ...] = ()
        self._schedule_height = 0
        # The latest solve that the site knows of, and the latest whose row it has asked the standbys for.
        self._seen_solve = self._requested_solve = -1
        self._row_timer: asyncio.TimerHandle | None = None
        self._default_relay = self.links.order[0]
        self._return_policy = ReturnPolicy()
        # Set while `request` awaits the monitor's decision.
        self._request_arrival_ms: float | None = None
        self._bid_frame: bytes | None = None
        # The standbys that have asked for a copy of the open round's bid.
        self._acting_relays: set[int] = set()
        # The latest requests in a row that only standbys have delivered.
        self._undelivered_request_count = 0
        self._subscriptions: dict[int, Subscribe] = {}
        self._tracked_bids: BoundedMap[Digest, Entry] = BoundedMap(MAX_TRACKED_BID_COUNT)
        self._is_broadcast_due = self._is_notification_due = False

    def submit_bid(self, entry: Entry) -> None:
        bid = entry.payload
        if not isinstance(bid, Bid):
            raise TypeError(f"`entry` holds a {type(bid).__name__}, expected a Bid")
        authenticator = create_authenticator(self._mac_keys, entry.digest)
        frame = encode(Submit(entry.data, authenticator, needs_receipt=self.on_bid_result is not None))
        if self._is_broadcast_due:
            self._is_broadcast_due = False
            for connection in self.links.get_connections():
                connection.send(frame)
        else:
            # A paused relay would pass a backlog of stale bids on when it resumes.
            is_relay_silent = self._acting_relays and self._undelivered_request_count > 1
            self._send_frame(frame, {None if is_relay_silent else self.links.relay, *self._acting_relays})
        self._monitor.record_bid((bid.solve, bid.round), self._clock.get_monotonic_ms())
        if (bid.solve, bid.round) == self._open_round.round_id:
            self._bid_frame = frame
        if self.on_bid_result is not None:
            self._tracked_bids.put(entry.digest, entry)

    def close(self) -> None:
        if self._row_timer is not None:
            self._row_timer.cancel()
        super().close()

    def handle_connect(self, validator: int) -> None:
        self._monitor.round_trip_ms = 1000 * get_round_trip_s(self.links.connections.values())
        self._update_subscriptions()
        if self._requested_solve == self._seen_solve >= 0:
            self._send_frame(encode(RowRequest(self._requested_solve)), [validator])
        super().handle_connect(validator)

    def handle_disconnect(self, validator: int) -> None:
        self._subscriptions.pop(validator, None)
        if not self.links.connections:
            # No relay is to blame. Demoting each in turn would gather the sites on a few validators.
            self.links.restore_order()
        super().handle_disconnect(validator)

    def handle_committee_change(self) -> None:
        self._mac_keys = self._derive_mac_keys()
        super().handle_committee_change()

    def handle_relay_change(self, previous_relay: int | None) -> None:
        super().handle_relay_change(previous_relay)
        self._monitor.record_relay_change()
        self._undelivered_request_count = 0
        self._update_subscriptions()
        if self._bid_frame is not None:
            self._send_frame(self._bid_frame, {self.links.relay} - self._acting_relays)

    def handle_message(self, validator: int, message: ServerMessage) -> None:
        if isinstance(message, EarlyRequest) and self._accepts_early_requests:
            self._handle_early_request(validator, message)
        else:
            super().handle_message(validator, message)

    def handle_update(self, validator: int, update: Update) -> None:
        if update.proof.header.context.height < self.height - MAX_UPDATE_LAG and not self._is_useful(update):
            return
        header = self.verifier.verify_header(update.proof, lambda: self._find_attesters(update))
        if header.context.height > self.height:
            self._advance_height(header)
        if update.schedule_row is not None:
            self._accept_row(header, update.schedule_row)
            if validator == self._default_relay != self.links.relay and self._open_round.round_id is None:
                self._return_to_default_relay(header)
        elif (schedule := header.outcome.schedule) and schedule.height > self._schedule_height:
            self._request_row(schedule.solve)
        self._confirm_row()
        if update.request is not None:
            self._accept_request(validator, header, update.request, update.is_acting_relay)
        if update.receipts:
            self.outbox.handle_receipts(update.receipts, header)
        for receipt in update.receipts:
            if self.on_bid_result is not None and receipt.entry_digest in self._tracked_bids:
                result = verify_receipt(receipt, header, self._tracked_bids[receipt.entry_digest])
                self.on_bid_result(self._tracked_bids.pop(receipt.entry_digest), result)

    def _handle_early_request(self, validator: int, early: EarlyRequest) -> None:
        """A late one is checked too, since it shows that its sender delivers."""
        committee = self.links.committee
        if early.header.context.epoch != committee.epoch:
            return
        try:
            header = self.verifier.notarized_headers.verify_header(early, committee, self._mac_keys)
        except InvalidTagsError as error:
            voters = dict.fromkeys((*self._signed_voters, *error.signers))
            self._signed_voters = tuple(voters)[-committee.max_faulty :]
            self._update_subscriptions()
            return
        if self._open_round.is_acceptable(header):
            self._open_round.record_early(header)
            self._discard_request()
        self._accept_request(validator, header, early.request, early.is_acting_relay)

    def _derive_mac_keys(self) -> list[MacKey]:
        committee = self.verifier.committee
        return [MacKey(self._key, card.signing_key, committee.district) for card in committee.cards]

    def _find_attesters(self, update: Update) -> Container[int]:
        certificate = update.proof.certificate
        # The keys are those of the dialed committee.
        if certificate.statement.epoch != self.links.committee.epoch:
            return ()
        return find_attesters(self._mac_keys, certificate, update.vote_tags)

    def _is_useful(self, old_update: Update) -> bool:
        schedule = None if old_update.schedule_row is None else old_update.proof.header.outcome.schedule
        has_new_row = schedule is not None and schedule.height > self._schedule_height
        return has_new_row or self.outbox.awaits_any(old_update.receipts)

    def _return_to_default_relay(self, header: Header) -> None:
        """Otherwise sites gather on the validators that have not failed lately, which slows every round."""
        schedule = header.outcome.schedule
        if (
            schedule
            and schedule.height == self._schedule_height
            and self._return_policy.is_due(schedule.solve)
        ):
            self.links.promote(self._default_relay)

    def _advance_height(self, header: Header) -> None:
        self.height, self.header = header.context.height, header
        solve = header.outcome.open_solve
        if self._open_round.record_finalized(header):
            self._discard_request()
        if (latest := solve or header.outcome.schedule) and latest.solve > self._seen_solve:
            self._seen_solve = latest.solve
            if self._row_timer is not None:
                self._row_timer.cancel()
            timeout_ms = ROW_TIMEOUT_MS + ROW_TIMEOUT_MS_PER_SITE * self.verifier.site_count
            timeout_ms += self._monitor.round_trip_ms
            self._row_timer = self._loop.call_later(timeout_ms / 1000, self._handle_row_timeout)

    def _discard_request(self) -> None:
        self.request = self._request_arrival_ms = self._bid_frame = None
        self._acting_relays.clear()

    def _handle_row_timeout(self) -> None:
        if self._open_round.round_id or (self.row is not None and self.row.binding_interval is None):
            self._request_row(self._seen_solve)

    def _request_row(self, solve: int) -> None:
        if solve > self._requested_solve:
            self._requested_solve = solve
            self._send_frame(encode(RowRequest(solve)), self.links.connections)

    def _add_acting_relay(self, validator: int) -> None:
        """A relay that delivers the requests gets the bid too, so a standby that lies gains only a copy."""
        if self._bid_frame is not None:
            self._send_frame(self._bid_frame, {validator} - {self.links.relay, *self._acting_relays})
        self._acting_relays.add(validator)

    def _accept_request(
        self, validator: int, header: Header, inclusion: Inclusion, is_acting_relay: bool
    ) -> None:
        if (solve := header.outcome.open_solve) is None:
            raise VerificationError(f"a request at height {header.context.height}, which has no open solve")
        is_open, is_from_relay = (
            solve.request_id == self._open_round.request_id,
            validator == self.links.relay,
        )
        is_new = is_open and self.request is None
        if is_new or is_from_relay:
            request = inclusion.verify_leaf(solve.requests_root, inclusion.path.index, Request)
            if request.site != self.site:
                raise VerificationError(f"the request is for site {request.site}, expected site {self.site}")
            self._undelivered_request_count = 0 if is_from_relay else self._undelivered_request_count + 1
            if is_from_relay:
                self._monitor.record_delivery((solve.solve, solve.round))
            if is_new:
                self.request = VerifiedRequest(header, request)
                self._request_arrival_ms = self._clock.get_monotonic_ms()
                self._schedule_notification()
        if is_open and is_acting_relay:
            self._add_acting_relay(validator)

    def _accept_row(self, header: Header, inclusion: Inclusion) -> None:
        if (schedule := header.outcome.schedule) is None:
            raise VerificationError(f"a row at height {header.context.height}, which has no schedule")
        if schedule.height > self._schedule_height:
            row = inclusion.verify_leaf(schedule.root, get_leaf_index(self.site), ScheduleRow)
            self._schedule_height, self.row = schedule.height, VerifiedRow(header, row)
            self._schedule_notification()

    def _confirm_row(self) -> None:
        if self.row is None or self.row.binding_interval is not None or self.header is None:
            return
        schedule = self.header.outcome.schedule
        if schedule and schedule.height == self._schedule_height and schedule.binding_interval is not None:
            self.row = VerifiedRow(self.header, self.row.row)
            self._schedule_notification()

    def _schedule_notification(self) -> None:
        if not self._is_notification_due:
            self._is_notification_due = True
            self._loop.call_soon(self._notify)

    def _notify(self) -> None:
        self._is_notification_due = False
        if self._is_closed:
            return
        arrival_ms, self._request_arrival_ms = self._request_arrival_ms, None
        if arrival_ms is not None and self.request is not None and (round_id := self._open_round.round_id):
            settled_round = self.request.request.last_settled_round
            action = self._monitor.judge_request(round_id, settled_round, arrival_ms)
            if action is not RelayAction.KEEP:
                self._is_broadcast_due |= action is RelayAction.CHANGE_RELAY_AND_BROADCAST
                if self.links.relay == self._default_relay:
                    self._return_policy.record_failure(round_id[0])
                self.links.demote_relay()
                if self._undelivered_request_count and not self._acting_relays:
                    self._request_row(round_id[0])
        self._on_change()

    def _update_subscriptions(self) -> None:
        links = self.links
        for index, validator in enumerate(links.order[: links.width]):
            subscription = Subscribe(
                self.site,
                validator == links.relay,
                tuple(links.order[:index]),
                self._accepts_early_requests,
                self._signed_voters,
            )
            if validator in links.connections and self._subscriptions.get(validator) != subscription:
                self._check_branch(validator)
                self._subscriptions[validator] = subscription
                links.connections[validator].send(encode(subscription))

    def _send_frame(self, frame: bytes, validators: Iterable[int | None]) -> None:
        for validator in validators:
            if validator is not None and (connection := self.links.connections.get(validator)):
                connection.send(frame)
