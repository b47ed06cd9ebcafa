"""Stays connected and sends its status, but nothing else, so that progress needs every honest validator."""

from gridquorum.validator.messages import Status
from tests.simulator.adversaries.base import Adversary


class Silent(Adversary):
    def rewrite_message(self, peer, message):
        return [message] if isinstance(message, Status) else []
