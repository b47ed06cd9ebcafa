"""A set of entry indexes, in a few bytes if they are adjacent, and in one bit per entry at most."""

import numpy as np

from gridquorum.protocol.encoding import Index, encode

# A bitmap, or the lengths of the runs that are in turn outside the set and in it.
IndexSet = bytes | tuple[Index, ...]


def pack_indexes(indexes: list[int]) -> IndexSet:
    is_member = np.zeros(max(indexes) + 1, np.bool_)
    is_member[indexes] = True
    ends = np.flatnonzero(np.diff(is_member, prepend=False, append=False))
    runs, bitmap = tuple(np.diff(ends, prepend=0).tolist()), np.packbits(is_member).tobytes()
    return runs if len(encode(runs)) < len(bitmap) else bitmap


def list_indexes(packed: IndexSet) -> list[int]:
    if isinstance(packed, bytes):
        is_member = np.unpackbits(np.frombuffer(packed, np.uint8))
    else:
        is_member = (np.arange(len(packed)) % 2).astype(np.uint8).repeat(packed)
    indexes: list[int] = np.flatnonzero(is_member).tolist()
    return indexes
