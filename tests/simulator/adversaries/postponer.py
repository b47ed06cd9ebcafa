"""Closes each round at the end of its window, and includes a batch as late as the censorship check allows."""

from gridquorum.validator.batches.dissemination import CENSORSHIP_BLOCK_COUNT, REPORT_BLOCK_COUNT
from tests.simulator.adversaries.base import Adversary

MAX_DELAY_BLOCK_COUNT = REPORT_BLOCK_COUNT + CENSORSHIP_BLOCK_COUNT - 1


def postpone_batches(node, block_count, is_target=lambda _batch: True):
    select_honestly = node.proposer._select_due_batches

    def select_due_batches(timer):
        if (collection := node.dissemination.collection) is None:
            return select_honestly(timer)
        if not timer.has_passed(collection.window_end_ms):
            return None
        batches = node.dissemination.select_batches()
        return [item for item in batches if item.omission_count >= block_count or not is_target(item.batch)]

    node.proposer._select_due_batches = select_due_batches


class Postponer(Adversary):
    def create_node(self):
        super().create_node()
        postpone_batches(self.node, self.random.randint(1, MAX_DELAY_BLOCK_COUNT))
