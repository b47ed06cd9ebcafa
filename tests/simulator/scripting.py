"""Steps for scripted scenarios."""

from gridquorum.protocol.votes import Vote
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until

# Longer than any scenario.
FOREVER_MS = 1e9


def get_kind(message):
    """A vote's kind, or any other message's class."""
    return message.statement.kind if isinstance(message, Vote) else type(message)


def drop_messages(cluster, is_dropped):
    cluster.network.conditions.append(lambda *arguments: None if is_dropped(*arguments) else 0.0)


def heal_network(cluster):
    cluster.network.conditions.clear()
    cluster.network.reset_damaged_links()


def record_messages(cluster):
    """Return a list that receives the sender, the receiver and the message of every later transmission."""
    transmissions = []
    cluster.network.conditions.append(lambda *transmission: transmissions.append(transmission) or 0.0)
    return transmissions


def run_to_height(cluster, height):
    def has_reached_height():
        if cluster.is_idle:
            cluster.start_next_interval()
            cluster.scheduler.run_for(200)
        return cluster.ledger.height >= height

    wait_until(cluster, f"height {height} is finalized", SOLVE_TIMEOUT_MS, has_reached_height)


def wait_for_votes(cluster, hosts, kind, view):
    statements = cluster.votes.statements
    description = f"{kind.name} votes in view {view}"
    wait_until(
        cluster, description, 5000, lambda: all((kind, view) in statements[host.index] for host in hosts)
    )
