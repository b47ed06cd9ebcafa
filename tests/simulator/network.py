"""Connections between validators.

A connection is ordered and lossless until a condition says otherwise. TCP cannot lose or reorder a frame and
stay open for good, so a connection that did is reset, at the latest when the network heals.
"""

from dataclasses import dataclass, field
from itertools import combinations

MAX_RECONNECT_DELAY_MS = 200.0


@dataclass(eq=False, slots=True)
class Link:
    hosts: tuple
    # By sender, the arrival time of its latest frame.
    arrival_times_ms: dict = field(default_factory=dict)
    is_damaged: bool = False
    is_cut: bool = False


class Network:
    def __init__(self, scheduler, random, latency_ms, loss_share, retransmission_timeout_ms):
        self.hosts = []
        # They keep running, and a host that has missed the handover connects to them.
        self.replaced_hosts = []
        # Functions of (sender, receiver, message) that return an extra delay in ms, or None for a loss.
        self.conditions = []
        self.is_reordering = False
        # The public keys of the validators and clients on one side of a split.
        self._side_keys = frozenset()
        self._scheduler = scheduler
        self._random = random
        self._latency_ms = latency_ms
        self._loss_share = loss_share
        self._retransmission_timeout_ms = retransmission_timeout_ms

    def draw_latency_ms(self):
        latency_ms = self._latency_ms * (0.5 + self._random.random())
        if self._loss_share and self._random.random() < self._loss_share:
            # A later segment or a probe reveals the loss; otherwise the retransmission timeout does.
            latency_ms += self._random.choice((4 * self._latency_ms, self._retransmission_timeout_ms))
        return latency_ms

    def is_reachable(self, first, second):
        """Each is a host or a client."""
        return (first.key.public_key in self._side_keys) == (second.key.public_key in self._side_keys)

    def split(self, side, timeout_ms):
        """Cut these hosts and clients off. Connections across the split lose their frames, and time out."""
        self._side_keys = frozenset(member.key.public_key for member in side)
        for link in self.list_links():
            if not self.is_reachable(*link.hosts):
                link.is_cut = True
                self.close(link, timeout_ms)
        for host in self.hosts:
            for session in host.sessions:
                if not self.is_reachable(host, session.client):
                    session.is_cut = True
                    self._scheduler.call_later(timeout_ms, host.close_session, session)

    def heal_split(self, max_redial_delay_ms):
        self._side_keys = frozenset()
        for pair in combinations(self.hosts, 2):
            self._scheduler.call_later(max_redial_delay_ms * self._random.random(), self._dial, *pair)
        for host in self.hosts:
            self._dial_replaced_hosts(host)

    def transmit(self, sender, peer, message, frame):
        link = sender.links.get(peer)
        if link is None or link.is_cut:
            return
        receiver = link.hosts[link.hosts[0] is sender]
        arrival_ms = self._scheduler.now_ms + self.draw_latency_ms()
        for condition in self.conditions:
            delay_ms = condition(sender, receiver, message)
            if delay_ms is None:
                link.is_damaged = True
                return
            arrival_ms += delay_ms
        previous_ms = link.arrival_times_ms.get(sender, 0.0)
        if arrival_ms >= previous_ms:
            link.arrival_times_ms[sender] = arrival_ms
        elif self.is_reordering:
            link.is_damaged = True
        else:
            arrival_ms = previous_ms
        self._scheduler.call_at(arrival_ms, receiver.receive_from_peer, sender.index, link, frame)

    def dial_peers(self, host):
        for other in self.hosts:
            if other.index != host.index:
                self._dial_later(host, other)
        self._dial_replaced_hosts(host)

    def connect_all(self):
        for first, second in combinations(self.hosts, 2):
            self._dial(first, second)

    def connect(self, first, second):
        """Replace any connection that either host has to the other's key."""
        link = Link((first, second))
        for host, other in (link.hosts, link.hosts[::-1]):
            if previous := host.links.get(other.index):
                self.close(previous)
            host.links[other.index] = link
        first.connect_peer(second.index)
        second.connect_peer(first.index)

    def close(self, link, max_notice_ms=0.0):
        """Each end notices on its own, within max_notice_ms and a latency."""
        for host, other in (link.hosts, link.hosts[::-1]):
            delay_ms = self.draw_latency_ms() + max_notice_ms * self._random.random()
            self._scheduler.call_later(delay_ms, self._detach, host, other, link)

    def list_links(self):
        return list(dict.fromkeys(link for host in self.hosts for link in host.links.values()))

    def reset_damaged_links(self):
        for link in self.list_links():
            if link.is_damaged:
                self.close(link)

    def _detach(self, host, other, link):
        if host.links.get(other.index) is link:
            del host.links[other.index]
            host.disconnect_peer(other.index)
            self._dial_later(host, other)

    def _dial_replaced_hosts(self, host):
        for other in filter(host.accepts, self.replaced_hosts):
            self._dial_later(host, other)

    def _dial_later(self, host, other):
        self._scheduler.call_later(
            MAX_RECONNECT_DELAY_MS * self._random.random() ** 2, self._dial, host, other
        )

    def _dial(self, host, other):
        # If one end still holds a stale link, it dials when it notices.
        is_free = other.index not in host.links and host.index not in other.links
        is_running = host.index != other.index and host.node and other.node
        is_running = is_running and self.is_reachable(host, other)
        if is_running and is_free and host.accepts(other) and other.accepts(host):
            self.connect(host, other)
