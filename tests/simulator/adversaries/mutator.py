"""Makes small changes to its own messages: to one byte, or to one field, which it signs again."""

import msgspec

from gridquorum.protocol.encoding import decode_union
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.votes import Vote
from gridquorum.validator.messages import PeerMessage
from tests.simulator.adversaries.base import Adversary

MUTATION_PROBABILITY = 0.15


def mutate_bytes(data, random):
    index = random.randrange(len(data) + 1)
    return data[:index] + random.randbytes(random.randint(0, 1)) + data[index + random.randint(0, 1) :]


def mutate_value(value, random):
    """Change one leaf or one list of a decoded MessagePack value."""
    if isinstance(value, list) and value:
        index = random.randrange(len(value))
        item = value[index]
        items = [mutate_value(item, random)] if random.random() < 0.9 else random.choice([[], [item, item]])
        return [*value[:index], *items, *value[index + 1 :]]
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return random.choice([0, value - 1, value + 1, value + 1, 2 * value, (1 << 31) - 1, (1 << 60) - 1])
    if isinstance(value, bytes) and value:
        index = random.randrange(len(value))
        return value[:index] + random.randbytes(1) + value[index + 1 :]
    return random.choice([None, 0, 1])


def mutate_frame(frame, random):
    if random.random() < 0.1:
        return mutate_bytes(frame, random)
    tag, *fields = msgspec.msgpack.decode(frame)
    return msgspec.msgpack.encode([tag, *mutate_value(fields, random)])


class Mutator(Adversary):
    def transmit(self, peer, message, frame):
        if self.random.random() > MUTATION_PROBABILITY:
            self.inject_message(peer, message, frame)
            return
        frame = mutate_frame(frame, self.random)
        try:
            message = decode_union(frame, PeerMessage)
        except DecodeError:
            # An undecodable frame closes the connection, and too many would make this a silent validator.
            if self.random.random() < 0.9:
                return
        if isinstance(message, Vote) and self.random.random() < 0.5:
            self.inject_message(peer, self.sign_vote(message.statement))
        else:
            self.inject_message(peer, message, frame)
