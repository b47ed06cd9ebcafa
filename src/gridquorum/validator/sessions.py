"""A validator's sessions, indexed so that a block costs nothing for a standby session that it ignores."""

from collections import Counter
from collections.abc import Iterable

from gridquorum.protocol.client_messages import Subscribe
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.votes import MAX_VALIDATOR_COUNT
from gridquorum.validator.effects import Client
from gridquorum.validator.updates import Session


def _find_sole_preferred(subscription: Subscribe) -> int | None:
    """A client chooses the number, so only a possible validator's gets an index."""
    preferred = subscription.preferred_validators
    return preferred[0] if len(preferred) == 1 and preferred[0] < MAX_VALIDATOR_COUNT else None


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
        # By relay, the sessions of its sites whose first standby this validator is.
        self._first_standbys: dict[int, dict[Client, Session]] = {}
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
        if session.subscription and (site := session.subscription.site) is not None:
            del self._by_site[site][client]
            self._count_relay_session(site, -(session.rank == 0))
            if (relay := _find_sole_preferred(session.subscription)) is not None:
                del self._first_standbys[relay][client]
        session.subscription, session.rank = subscription, rank
        if subscription and rank == 0 and client not in self.suspended:
            self._relayed[client] = session
        if subscription and (site := subscription.site) is not None:
            self._by_site.setdefault(site, {})[client] = session
            self._count_relay_session(site, rank == 0)
            if (relay := _find_sole_preferred(subscription)) is not None:
                self._first_standbys.setdefault(relay, {})[client] = session

    def list_first_standbys(self, relays: Iterable[int]) -> list[tuple[Client, Session]]:
        """Return the sessions of sites that prefer only one of `relays` to this validator."""
        return [item for relay in relays for item in self._first_standbys.get(relay, {}).items()]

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
