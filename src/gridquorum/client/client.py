"""The submit-only client, which is also the base of the subscribing ones."""

import asyncio
import logging
from functools import partial
from typing import ClassVar, Final

from gridquorum.client.link_poller import LinkPoller
from gridquorum.client.links import Links, create_validator_order
from gridquorum.client.outbox import Outbox, SubmitResult
from gridquorum.client.verifier import Verifier
from gridquorum.network import Connection
from gridquorum.protocol.client_messages import (
    WITNESS_REQUEST_INTERVAL_MS,
    BranchCheck,
    Discard,
    Refusal,
    ServerMessage,
    StatusReport,
    Update,
    WitnessRequest,
)
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.errors import BlocksDiscardedError, DecodeError
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import ResendRequest

MAINTENANCE_INTERVAL_S: Final = 0.5

_logger: Final = logging.getLogger(__name__)


class Client:
    """Has one connection, and f + 1 while that one fails. Create it inside a running event loop.

    `key` authenticates the connections. Entries may be signed by any member.
    """

    has_standbys: ClassVar[bool] = False

    def __init__(self, verifier: Verifier, key: SigningKey, first_validator: int | None = None) -> None:
        self.verifier, self._key = verifier, key
        committee = verifier.committee
        order = create_validator_order(committee.size, key.public_key, first_validator)
        self.links = Links(committee, key, order, committee.max_faulty + 1, self, lambda: verifier.site_count)
        self.outbox = Outbox(
            self._list_entry_connections, self._handle_receipt_timeout, lambda: verifier.site_count
        )
        # The validators that have let a site's entry time out, from the earliest on.
        self._late_validators: list[int] = []
        # The verifier's height at the latest update, and at the last one before the latest disconnect.
        # A reader that shares the verifier may follow a new branch before this client has reconnected.
        self._update_height = self._disconnect_height = 0
        # Those whose connection has had its branch check.
        self._checked_validators: set[int] = set()
        # By validator. An answer is a hundred times larger than its witness request; this limits the rate.
        self._next_answer_times_s: dict[int, float] = {}
        self._poller: LinkPoller | None = None
        self._is_closed = False
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._schedule_maintenance()
        self.links.set_width(self.links.candidate_count if self.has_standbys else 1)

    def submit(self, entry: Entry) -> asyncio.Future[SubmitResult]:
        """Send `entry` after the earlier ones of its signer, until it has a verified receipt.

        Cancelling the future does not withdraw the entry. Raises QueueFullError.
        """
        if self._is_closed:
            raise ConnectionError("the client is closed")
        return self.outbox.submit(entry)

    def create_poller(self) -> LinkPoller:
        """The caller must poll every few seconds, since that replaces most keepalive probes."""
        self._poller = LinkPoller(self.links)
        self.links.reduce_probes()
        return self._poller

    def close(self) -> None:
        """Disconnect, and cancel the futures of entries without a receipt."""
        self._is_closed = True
        if self._timer is not None:
            self._timer.cancel()
        self.outbox.close()
        self.links.set_width(0)

    def handle_connect(self, validator: int) -> None:
        self._check_branch(validator)
        self.outbox.resend_entries()

    def handle_disconnect(self, validator: int) -> None:
        self._next_answer_times_s.pop(validator, None)
        self._checked_validators.discard(validator)
        self._disconnect_height = self._update_height
        if self._poller is not None:
            self._poller.handle_disconnect(validator)
        self._schedule_maintenance()
        self.outbox.resend_entries()

    def handle_relay_change(self, previous_relay: int | None) -> None:
        if (
            self._poller is not None
            and previous_relay is not None
            and previous_relay not in self.links.connections
        ):
            self._poller.check_links()

    def handle_committee_change(self) -> None:
        self.links.set_committee(self.verifier.committee)

    def handle_message(self, validator: int, message: ServerMessage) -> None:
        if isinstance(message, Update):
            if message.handovers:
                self.verifier.follow_handovers(message.handovers)
                self._schedule_maintenance()
            if self.has_standbys and (height := self.verifier.discarded_height) is not None:
                raise BlocksDiscardedError(height)
            # Subscribers skip updates below their height, which is where another branch begins.
            self.verifier.check_branch(message.proof)
            if message.receipts or message.schedule_row:
                # A starting validator cannot check the tags that spare a site the signatures.
                self.verifier.keep_proof(message.proof)
            self.handle_update(validator, message)
            self._update_height = self.verifier.highest_height
        elif isinstance(message, Discard):
            request = ResendRequest(message.height, message.entry_digest)
            sign_request = partial(sign_entry, request, self._key, self.verifier.committee.district)
            if connection := self.links.connections.get(validator):
                self.outbox.handle_discard(message.entry_digest, connection, sign_request)
        elif isinstance(message, Refusal):
            # A refusal proves nothing, so the entry is retried like any other without a receipt.
            _logger.debug("validator %d refused an entry: %r", validator, message.cause)
        elif isinstance(message, StatusReport) and self._poller is not None:
            self._poller.handle_report(validator, message)
        elif isinstance(message, WitnessRequest):
            if (now_s := self._loop.time()) < self._next_answer_times_s.get(validator, now_s):
                raise DecodeError("a WitnessRequest has followed the previous one too soon")
            self._next_answer_times_s[validator] = now_s + WITNESS_REQUEST_INTERVAL_MS / 2000
            self.links.connections[validator].send(encode(self.verifier.answer_witness_request(message)))
        else:
            raise DecodeError(f"unrequested {type(message).__name__}")

    def handle_update(self, validator: int, update: Update) -> None:
        if self.outbox.awaits_any(update.receipts):
            self.outbox.handle_receipts(update.receipts, self.verifier.verify_header(update.proof))

    def _check_branch(self, validator: int) -> None:
        """Call before subscribing, so that a fork shows before a later proof replaces the stored one."""
        height = self._disconnect_height or self.verifier.stored_height
        # A validator asks for no proof on a connection that has sent nothing, since it may be a reader's.
        is_idle_witness = self.verifier.is_persistent and not self.has_standbys
        if (height or is_idle_witness) and validator not in self._checked_validators:
            self._checked_validators.add(validator)
            self.links.connections[validator].send(encode(BranchCheck(height)))

    def _list_entry_connections(self) -> list[Connection]:
        links, late = self.links, self._late_validators
        validators = [validator for validator in links.order if validator not in late] + late
        return [links.connections[validator] for validator in validators if validator in links.connections]

    def _handle_receipt_timeout(self, connections: list[Connection]) -> None:
        if self.has_standbys:
            # A stalled ledger times out every site's entries at once, so the bids stay with their relay.
            late = [validator for validator, item in self.links.connections.items() if item in connections]
            self._late_validators = [item for item in self._late_validators if item not in late] + late
        else:
            is_relay_late = any(item in connections for item in self.links.get_connections()[:1])
            self.links.set_width(self.links.candidate_count)
            if is_relay_late:
                self.links.demote_relay()

    def _schedule_maintenance(self) -> None:
        if self._timer is None and not self._is_closed:
            self._timer = self._loop.call_later(MAINTENANCE_INTERVAL_S, self._maintain_links)

    def _maintain_links(self) -> None:
        self._timer = None
        # A subscriber with all its connections has nothing to do until it loses one, or gets a handover.
        if not self.has_standbys or len(self.links.connections) < self.links.width:
            self._schedule_maintenance()
        if self.links.committee is not self.verifier.committee:
            self.handle_committee_change()
        self.links.replace_unreachable()
        if not self.has_standbys:
            is_failing = self.links.relay is None or self.outbox.is_retrying
            self.links.set_width(self.links.candidate_count if is_failing else 1)
