"""The numbers that keys have used up before they are a meter's, so that a rejected reading stays rejected."""

from typing import Final

from msgspec import field

from gridquorum.protocol.encoding import PublicKey, Record

MAX_UNINSTALLED_METER_COUNT: Final = 64


class UninstalledMeters(Record, frozen=True):
    # From the least recent key on.
    next_sequences: dict[PublicKey, int] = field(default_factory=dict)
    # As in `market/membership/verdicts.py`: the block time at which a key was last forgotten.
    forgotten_until_ms: int = 0

    def get_next_sequence(self, key: PublicKey) -> int:
        return self.next_sequences.get(key, self.forgotten_until_ms)


def record_rejections(
    meters: UninstalledMeters, rejected: list[tuple[PublicKey, int]], time_ms: int
) -> UninstalledMeters:
    """`rejected` has the key and the sequence number of each reading."""
    sequences = dict(meters.next_sequences)
    for key, sequence in rejected:
        sequences[key] = max(sequences.pop(key, meters.forgotten_until_ms), sequence + 1)
    if len(sequences) <= MAX_UNINSTALLED_METER_COUNT:
        return UninstalledMeters(sequences, meters.forgotten_until_ms)
    return UninstalledMeters(dict(list(sequences.items())[-MAX_UNINSTALLED_METER_COUNT:]), time_ms)
