"""The scenarios' Byzantine modes, and variants of them that try to keep their terms."""

from gridquorum.consensus.pace import PACE_ROUND_COUNT
from gridquorum.simulation.byzantine.colluder import Colluder
from gridquorum.simulation.byzantine.delayer import Delayer
from gridquorum.simulation.byzantine.withholder import Withholder
from gridquorum.simulation.worker.validator_faults import FAULT_BY_MODE
from gridquorum.validator.messages import BatchMessage
from tests.simulator.adversaries.postponer import MAX_DELAY_BLOCK_COUNT, postpone_batches


class SteadyWithholder(Withholder):
    """Sends all its batches, so that its blocks are finalized."""

    def rewrite_to_peer(self, peer, message):
        return [message] if isinstance(message, BatchMessage) else super().rewrite_to_peer(peer, message)


class GreedyDelayer(Delayer):
    """Stays within the pacemaker's limits, whatever the pace of the rounds."""

    def get_paced_deadline_ms(self, collection):
        return float("inf")

    get_prompt_deadline_ms = get_paced_deadline_ms


class DelayingRelay(Delayer):
    """Leads promptly."""

    def _create_proposal(self, timer):
        return self._propose_honestly(timer)


class PulsingDelayer(Delayer):
    """Lets honest leaders renew a quick pace, so that their successors are replaced for missing it.

    As a leader it stalls, so each return of the lead to the colluders costs their timeouts.
    """

    @property
    def is_quiet(self):
        collection = self.node.dissemination.collection
        return collection is not None and collection.round_id[1] // PACE_ROUND_COUNT % 4 == 3

    def rewrite_to_peer(self, peer, message):
        return [message] if self.is_quiet else super().rewrite_to_peer(peer, message)

    def _create_proposal(self, _timer):
        return None

    def _take_batch(self, *arguments):
        return self._relay_honestly(*arguments) if self.is_quiet else super()._take_batch(*arguments)


class PostponingColluder(Colluder):
    def __init__(self, context):
        super().__init__(context)
        postpone_batches(self.node, MAX_DELAY_BLOCK_COUNT, self.is_target)

    def is_target(self, _batch):
        return True


class SelectivePostponer(PostponingColluder):
    """Delays the batches of f relays in each round, and those of the next f in the next round."""

    def is_target(self, batch):
        round_number, max_faulty = getattr(batch.entries[0].payload, "round", 0), self.committee.max_faulty
        return (batch.relay - round_number * max_faulty) % self.committee.size < max_faulty


FAULTS = FAULT_BY_MODE | {
    "withhold-steady": SteadyWithholder,
    "delay-greedy": GreedyDelayer,
    "delay-pulsing": PulsingDelayer,
    "delay-relay": DelayingRelay,
    "postpone": PostponingColluder,
    "postpone-some": SelectivePostponer,
}
