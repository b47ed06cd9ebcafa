"""Remembers which leaders keep failing, so that their next terms are ended at once.

Otherwise f faulty leaders would stall a solve whenever the lead reaches them, which they can bring about by
claiming to have rejoined. Skipping is limited to the f terms after a healthy one. However wrong the memories
of the validators are, the later terms then proceed as if there were none.
"""

from typing import Final

MAX_SKIPPED_TURN_COUNT: Final = 16


class Reputation:
    def __init__(self, validator_count: int, max_faulty: int) -> None:
        self._validator_count = validator_count
        self._max_faulty = max_faulty
        # By leader: the turns that its next failure costs, and the last term in which it is skipped.
        self._penalties: dict[int, int] = {}
        self._last_skipped_terms: dict[int, int] = {}
        self._healthy_term = 0

    def is_skipped(self, leader: int, term: int) -> bool:
        is_penalized = term <= self._last_skipped_terms.get(leader, -1)
        return is_penalized and term - self._healthy_term <= self._max_faulty

    def end_term(self, leader: int, term: int, has_failed: bool, is_healthy: bool) -> None:
        """A term is healthy if it has finalized more blocks than a censor can. It may have failed later."""
        if is_healthy:
            self._healthy_term = term
        if has_failed:
            # The first failure is free, since an honest leader's machine can stall too.
            turn_count = self._penalties.get(leader, 0)
            self._last_skipped_terms[leader] = term + turn_count * self._validator_count
            self._penalties[leader] = min(max(2 * turn_count, 2), MAX_SKIPPED_TURN_COUNT)
        elif is_healthy:
            self._penalties.pop(leader, None)
