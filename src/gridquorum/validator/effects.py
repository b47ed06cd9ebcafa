"""What a Node asks its runtime to do. The parts of a Node add to one Effects value, and do nothing else.

A message in it may leave at once. One that must follow a sync, which is any new vote, is added only when
that sync's job finishes, so no runtime can send it early.
"""

from collections.abc import Callable, Set
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import groupby
from typing import Any, NamedTuple, Protocol, TypeVar

from gridquorum.protocol.client_messages import ServerMessage
from gridquorum.protocol.encoding import PublicKey
from gridquorum.validator.messages import BatchMessage, PeerMessage

T = TypeVar("T")


class Client(Protocol):
    @property
    def remote_key(self) -> PublicKey: ...


class JobKind(Enum):
    WRITE = auto()
    SYNC = auto()
    EXECUTION = auto()
    SIGNATURES = auto()
    # Any number of these can be pending.
    PRECHECK = auto()


class Job(NamedTuple):
    """Work that may leave the event loop. An error in `run` is fatal for the node."""

    kind: JobKind
    # Safe on any thread.
    run: Callable[[], Any]
    # Gets the result of `run` on the node's thread, like any other input.
    finish: Callable[[Any], None]


@dataclass(slots=True)
class Effects:
    """Deliver the messages, at best effort and in order, and then start the jobs."""

    # With the receiver, or None for all peers.
    peer_messages: list[tuple[int | None, tuple[PeerMessage, ...]]] = field(default_factory=list)
    client_messages: list[tuple[Client, ServerMessage]] = field(default_factory=list)
    jobs: list[Job] = field(default_factory=list)
    # Freeing a state takes a millisecond, which can wait until the messages have left. Only the latest one
    # waits, since a laggard commits many blocks at once, and a city's state has hundreds of megabytes.
    garbage: object = None

    def postpone_messages(self, peers: Set[int]) -> None:
        """Move the messages for `peers`, which are down, behind the others up to the next broadcast."""
        self.peer_messages = [
            item
            for _, items in groupby(self.peer_messages, lambda item: item[0] is None)
            for item in sorted(items, key=lambda item: item[0] in peers)
        ]

    def advance_batches(self, leader: int) -> None:
        """Halve the leader's wait for the uplink, so that its proposal travels beside a batch's last copies.

        If it did not wait at all, slow uplinks would make the followers fetch copies that are under way.
        No receiver's own messages change their order.
        """
        items, first_index = self.peer_messages, 0
        for index, (peer, messages) in enumerate(items):
            if peer == leader and isinstance(messages[0], BatchMessage):
                items.insert((first_index + index) // 2, items.pop(index))
            if peer in (leader, None):
                first_index = index + 1


class Outbox:
    def __init__(self) -> None:
        self._effects: Effects | None = None

    @property
    def has_effects(self) -> bool:
        return self._effects is not None

    def send(self, peer: int, message: PeerMessage) -> None:
        self._get_effects().peer_messages.append((peer, (message,)))

    def broadcast(self, *messages: PeerMessage) -> None:
        """The `messages` share one write to each peer."""
        self._get_effects().peer_messages.append((None, messages))

    def send_to_client(self, client: Client, message: ServerMessage) -> None:
        self._get_effects().client_messages.append((client, message))

    def start_job(self, kind: JobKind, run: Callable[[], T], finish: Callable[[T], None]) -> None:
        self._get_effects().jobs.append(Job(kind, run, finish))

    def free_later(self, value: object) -> None:
        self._get_effects().garbage = value

    def take_effects(self) -> Effects | None:
        effects, self._effects = self._effects, None
        return effects

    def _get_effects(self) -> Effects:
        if self._effects is None:
            self._effects = Effects()
        return self._effects
