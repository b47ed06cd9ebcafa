"""Merkle trees, by which a reader checks its own entry, request or row without seeing the others."""

from collections.abc import Callable, Iterable, Sequence
from hashlib import sha256
from typing import Annotated, Final, TypeVar

from msgspec import Meta

from gridquorum.protocol.encoding import DIGEST_SIZE, ZERO_DIGEST, Digest, Index, Record, decode
from gridquorum.protocol.errors import VerificationError

LeafT = TypeVar("LeafT")
# Returns what `hash_groups` does. A reader has no kernels.
LevelHasher = Callable[[bytes], bytes]

# A wide tree needs a seventh of the inner hashes of a binary one, for proofs under 1 KB at 400 leaves.
FANOUT: Final = 8
MAX_DEPTH: Final = 8
GROUP_SIZE: Final = FANOUT * DIGEST_SIZE
# Whoever keeps the digest of each subtree with this many leaves can prove a leaf from its subtree alone.
SUBTREE_LEAF_COUNT: Final = FANOUT**2
SALT_SIZE: Final = 16
# The first leaf of a schedule or of an interval's bills.
SUMMARY_INDEX: Final = 0
LEAF_PREFIX, GROUP_PREFIX = b"\x00", b"\x01"
_LEAF_CONTEXT: Final = sha256(LEAF_PREFIX)

# Empty while the leaf's site has signed nothing.
Salt = Annotated[bytes, Meta(max_length=SALT_SIZE)]


class Path(Record, frozen=True):
    """For each level from the leaves up, the concatenated digests of a node and its siblings."""

    index: Index
    groups: Annotated[tuple[bytes, ...], Meta(max_length=MAX_DEPTH)]

    def proves(self, leaf_digest: Digest, root: Digest) -> bool:
        node, index = leaf_digest, self.index
        for group in self.groups:
            index, position = divmod(index, FANOUT)
            if group[position * DIGEST_SIZE : (position + 1) * DIGEST_SIZE] != node:
                return False
            node = _hash_group(group)
        return index == 0 and node == root


class Inclusion(Record, frozen=True):
    leaf: bytes
    path: Path

    def proves(self, root: Digest) -> bool:
        return self.path.proves(hash_leaf(self.leaf), root)

    def verify_leaf(self, root: Digest, index: int, leaf_type: type[LeafT]) -> LeafT:
        """The index in its document determines which site a leaf is for."""
        if self.path.index != index or not self.proves(root):
            raise VerificationError(f"the {leaf_type.__name__} is not leaf {index} of the header's document")
        return decode(self.leaf, leaf_type)


def get_leaf_index(site: int) -> int:
    """Return the index of the site's row in a schedule, or of its bill."""
    return SUMMARY_INDEX + 1 + site


def hash_leaf(leaf: bytes) -> Digest:
    # Copying a context is a tenth faster than creating one for a leaf of 1 KB.
    context = _LEAF_CONTEXT.copy()
    context.update(leaf)
    return context.digest()


def derive_salt(secret: bytes) -> bytes:
    """A path shows the digests of a leaf's siblings, so a private leaf must hold an unguessable value."""
    return sha256(b"\x02" + secret).digest()[:SALT_SIZE]


def _hash_group(group: bytes) -> Digest:
    return sha256(GROUP_PREFIX + group).digest()


def hash_groups(level: bytes) -> bytes:
    offsets = range(0, len(level), GROUP_SIZE)
    return b"".join([_hash_group(level[offset : offset + GROUP_SIZE]) for offset in offsets])


def prove_leaf(
    index: int, read_leaves: Callable[[slice], Sequence[bytes]], subtree_digests: bytes
) -> Inclusion:
    subtree, offset = divmod(index, SUBTREE_LEAF_COUNT)
    leaves = read_leaves(slice(index - offset, index - offset + SUBTREE_LEAF_COUNT))
    digests, start = b"".join(map(hash_leaf, leaves)), offset // FANOUT * GROUP_SIZE
    upper_groups = MerkleTree([subtree_digests]).get_path(subtree).groups
    groups = (digests[start : start + GROUP_SIZE], hash_groups(digests), *upper_groups)
    return Inclusion(leaves[offset], Path(index, groups))


class MerkleTree:
    def __init__(self, leaf_digests: Iterable[Digest], hash_level: LevelHasher = hash_groups) -> None:
        level = b"".join(leaf_digests)
        self._levels: list[bytes] = []
        while len(level) > DIGEST_SIZE:
            self._levels.append(level)
            level = hash_level(level)
        self.root: Digest = level or ZERO_DIGEST

    def get_path(self, index: int) -> Path:
        groups = []
        node_index = index
        for level in self._levels:
            node_index //= FANOUT
            groups.append(level[node_index * GROUP_SIZE : (node_index + 1) * GROUP_SIZE])
        return Path(index, tuple(groups))


class Document:
    """A sequence of leaves with its tree: a round's requests, a schedule, an interval's bills."""

    def __init__(
        self, leaves: Iterable[bytes], digests: bytes | None = None, hash_level: LevelHasher = hash_groups
    ) -> None:
        """`digests` has the concatenated results of `hash_leaf`, if those are known."""
        self.leaves: Sequence[bytes] = leaves if isinstance(leaves, Sequence) and digests else tuple(leaves)
        self._tree = MerkleTree([digests] if digests else map(hash_leaf, self.leaves), hash_level)
        self.root = self._tree.root

    def get_inclusion(self, index: int) -> Inclusion:
        return Inclusion(self.leaves[index], self._tree.get_path(index))
