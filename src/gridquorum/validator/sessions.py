"""A validator's sessions, indexed so that a block costs nothing for a standby session that it ignores."""

from collections import Counter
from collections.abc import Iterable

from gridquorum.protocol.client_messages import Subscribe
from gridquorum.protocol.encoding import Digest
from gridquorum.validator.effects import Client
from gridquorum.validator.updates import Session


def _count_preferred(subscription: Subscribe) -> int:
    return len(set(subscription.preferred_validators))


class SessionTable(dict[Client, Session]):
    """Looking a client up opens its session. The indexes are dicts, since their order must be repeatable."""

    def __init__(self, relay_sites: set[int]) -> None:
        """It keeps `relay_sites` equal to the sites that have a session of rank 0."""
        super().__init__()
        self._relay_sites = relay_sites
        self._relay_session_counts: Counter[int] = Counter()
        self._relayed: dict[Client, Session] = {}
        self._by_site: dict[int, dict[Client, Session]] = {}
        self._awaiting: dict[Client, Session] = {}
        # By the number of validators that they prefer to this one.
        self._standbys: dict[int, dict[Client, Session]] = {}
        # Those that only get receipts for now.
        self.suspended: set[Client] = set()

    def __missing__(self, client: Client) -> Session:
        return self.setdefault(client, Session())

    def close_session(self, client: Client) -> None:
        if client in self:
            self.set_subscription(client, None, 0)
            self._awaiting.pop(client, None)
            self.suspended.discard(client)
            del self[client]

    def await_receipt(self, client: Client, digest: Digest) -> None:
        """The client may have left while its entry was being checked."""
        if session := self.get(client):
            session.awaited_digests.put(digest, None)
            self._awaiting[client] = session

    def set_subscription(self, client: Client, subscription: Subscribe | None, rank: int) -> None:
        session = self[client]
        self._relayed.pop(client, None)
        if session.subscription is not subscription:
            if session.subscription:
                del self._standbys[_count_preferred(session.subscription)][client]
            if subscription:
                self._standbys.setdefault(_count_preferred(subscription), {})[client] = session
        if session.subscription and (site := session.subscription.site) is not None:
            del self._by_site[site][client]
            self._count_relay_session(site, -(session.rank == 0))
        session.subscription, session.rank = subscription, rank
        if subscription and rank == 0 and client not in self.suspended:
            self._relayed[client] = session
        if subscription and (site := subscription.site) is not None:
            self._by_site.setdefault(site, {})[client] = session
            self._count_relay_session(site, rank == 0)

    def list_standbys(self, max_preferred_count: int) -> list[tuple[Client, Session]]:
        """Return the sessions that prefer at least one, and at most so many, validators to this one."""
        counts = range(1, max_preferred_count + 1)
        return [item for count in counts for item in self._standbys.get(count, {}).items()]

    def select_receivers(self, unserved_sites: Iterable[int]) -> dict[Client, Session]:
        """Return the sessions of rank 0, those of `unserved_sites`, and those that await a receipt."""
        self._awaiting = {client: item for client, item in self._awaiting.items() if item.awaited_digests}
        receivers = self._relayed | self._awaiting
        for site in unserved_sites:
            receivers.update(self._by_site.get(site, ()))
        return receivers

    def set_suspended(self, client: Client, is_suspended: bool) -> None:
        (self.suspended.add if is_suspended else self.suspended.discard)(client)
        self.set_subscription(client, self[client].subscription, self[client].rank)

    def _count_relay_session(self, site: int, change: int) -> None:
        self._relay_session_counts[site] += change
        if self._relay_session_counts[site]:
            self._relay_sites.add(site)
        else:
            self._relay_sites.discard(site)
