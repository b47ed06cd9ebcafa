"""The finalized tip, and the tree of unfinalized blocks above it, each with its market state."""

from collections.abc import Collection, Sequence
from itertools import chain
from typing import Final

import numpy as np

from gridquorum.consensus.simplex import BlockId
from gridquorum.protocol.blocks import Batch, Block, Context, FinalizedBlock, Header
from gridquorum.protocol.early_requests import is_early_block
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entry_table import BoolArray, EntryTable
from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.protocol.units import Int64Array
from gridquorum.protocol.votes import Certificate
from gridquorum.storage.store import Store
from gridquorum.validator.execution import (
    ExecutedBlock,
    check_known_rules,
    execute_batches,
    execute_genesis,
    reexecute_block,
    restore_checkpoint,
)
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.upgrades.earlier_release import EarlierRelease

# Blocks that failed to be notarized in their view are kept for peers that may yet ask for them.
MAX_ABANDONED_BLOCK_COUNT: Final = 16
# A long replay saves its progress this often, since the service manager may end the start.
REPLAY_SNAPSHOT_BLOCK_COUNT: Final = 1024


def _borders_upgrade(header: Header) -> bool:
    """Whether it is the last block of this release's rules, or the first after a migration."""
    return header.next_rules_version > RULES_VERSION or DocumentKind.STATE in header.outcome.document_kinds


def _accept_signatures(_table: EntryTable, indexes: Int64Array, _district: Digest | None = None) -> BoolArray:
    return np.ones(len(indexes), np.bool_)


class Chain:
    def __init__(
        self,
        genesis: Genesis,
        store: Store,
        signatures: SignatureCache,
        earlier: EarlierRelease | None = None,
    ) -> None:
        """Without `earlier`, only a snapshot takes the tip past a block of an earlier release."""
        self.genesis = genesis
        self._earlier = earlier
        self._store = store
        self._signatures = signatures
        # Of the encoded state at the latest checkpoint.
        self.snapshot_bytes = 0
        self.tip = self._load_snapshot() or execute_genesis(genesis)
        self._blocks = {
            record.header.digest: record for record in store.recovered_records if isinstance(record, Block)
        }
        self._logged_digests = set(self._blocks)
        self._executed: dict[Digest, ExecutedBlock] = {}
        # Of the next stored block, if no earlier release is prepared to execute it.
        self.blocked_rules_version: int | None = None
        # After a lost log the replay could not reach the ledger's end, and a peer's snapshot is faster.
        self.is_replay_deferred = store.has_lost_last_blocks
        if not self.is_replay_deferred:
            self.replay_store()

    @property
    def tip_id(self) -> BlockId:
        return BlockId(self.tip.context.view, self.tip.header.digest)

    @property
    def height(self) -> int:
        return self.tip.context.height

    @property
    def epochs(self) -> Epochs:
        return self.tip.state.roster.members.epochs

    @property
    def is_extendable(self) -> bool:
        """Whether the next block is one of this release's rules."""
        header = self.tip.header
        is_current = header.rules_version == RULES_VERSION or self.height >= self._store.height
        return is_current and header.next_rules_version == RULES_VERSION and not self.blocked_rules_version

    @property
    def has_unexecuted_blocks(self) -> bool:
        return self._store.height > self.height

    @property
    def is_replay_pending(self) -> bool:
        """Whether stored blocks are unexecuted for another reason than damage."""
        return self.is_replay_deferred or self.blocked_rules_version is not None

    @property
    def block_count(self) -> int:
        return len(self._blocks)

    def find_lacking_height(self) -> int | None:
        """Return a missing height that clients need: that of a handover, or of a document in force."""
        if self.height == 0 or self._store.get_gap() is None:
            return None
        heights = chain(self.epochs.handover_heights, *self.tip.header.outcome.document_heights)
        return next(filter(self._store.get_gap, heights), None)

    def get_unfinalized_block(self, digest: Digest) -> Block | None:
        return self._blocks.get(digest)

    def is_early(self, digest: Digest) -> bool:
        """Whether it is an executed child of the tip whose requests go out once it is notarized."""
        executed = self._executed.get(digest)
        return (
            executed is not None
            and executed.context.parent_digest == self.tip.header.digest
            and is_early_block(executed.header, self.tip.header)
        )

    def add_block(self, block: Block) -> None:
        """Keep a fetched block. The caller has checked that a quorum vouches for it."""
        if block.header.context.height > self.height:
            self._blocks.setdefault(block.header.digest, block)

    def add_executed(self, executed: ExecutedBlock) -> ExecutedBlock:
        self._blocks[executed.header.digest] = executed.block
        self._executed[executed.header.digest] = executed
        return executed

    def execute(
        self,
        parent: ExecutedBlock,
        context: Context,
        batches: tuple[Batch, ...],
        digest: Digest | None = None,
    ) -> ExecutedBlock:
        """Safe on any thread. `digest` is that which a quorum has signed in this view, if one has.

        A result with that digest needs no signature checks, since honest validators have done them.
        """
        if digest is not None:
            executed = execute_batches(parent.state, context, batches, _accept_signatures)
            if executed.header.digest == digest:
                return executed
        return execute_batches(parent.state, context, batches, self._signatures.check_after_prechecks)

    def find_missing_digest(self, digest: Digest) -> Digest | None:
        """The highest block that is needed to link this one to the tip, if any could."""
        while digest != self.tip.header.digest:
            block = self._blocks.get(digest)
            if block is None:
                return digest
            if block.header.context.height <= self.height + 1:
                break
            digest = block.header.context.parent_digest
        return None

    def resolve(self, digest: Digest) -> ExecutedBlock | None:
        """Execute a block and its ancestors as needed; None unless all can be, and extend the tip."""
        path = self._get_path(digest)
        if path is None:
            return None
        executed = self.tip
        for block in path:
            if (child := self._executed.get(block.header.digest) or self._reexecute(executed, block)) is None:
                return None
            executed = child
        return executed

    def append_to_log(self, digest: Digest) -> None:
        """Append a resolved block and its ancestors, ahead of a vote that promises to hold them."""
        for block in self._get_path(digest) or ():
            if block.header.digest not in self._logged_digests:
                self._logged_digests.add(block.header.digest)
                self._store.append(block)

    def commit(self, finalization: Certificate) -> list[ExecutedBlock]:
        """Advance the tip, and return the newly finalized blocks; none if some are missing."""
        digest = finalization.statement.block_digest
        if self.resolve(digest) is None:
            if self._get_path(digest) is None and self.find_missing_digest(digest) is None:
                raise SafetyError(f"the block finalized in view {finalization.statement.view} is on a fork")
            return []
        committed = [self._executed[block.header.digest] for block in self._get_path(digest) or ()]
        for executed in committed:
            self.tip = executed
            # The store is ahead while blocks behind a damaged one are fetched again.
            if self.height > self._store.height:
                documents = tuple(tuple(document.leaves) for document in executed.documents)
                certificate = finalization if executed is committed[-1] else None
                self._store.commit(FinalizedBlock(executed.block, documents, certificate))
                self._save_snapshot(executed)
        self._prune()
        return committed

    def install_snapshot(self, blocks: Sequence[FinalizedBlock], state_bytes: bytes) -> None:
        """Jump to blocks[0], which the caller has proved final. A wrong state raises VerificationError."""
        self.tip = self._restore(blocks[0].block, state_bytes)
        if self.height > self._store.height:
            self._store.install_snapshot(blocks, state_bytes)
        self.replay_store()

    def discard_abandoned(self, notarized_views: Collection[int]) -> None:
        views = {digest: block.header.context.view for digest, block in self._blocks.items()}
        parents = {block.header.context.parent_digest for block in self._blocks.values()}
        abandoned = [key for key, view in views.items() if view not in notarized_views and key not in parents]
        for digest in sorted(abandoned, key=views.__getitem__)[:-MAX_ABANDONED_BLOCK_COUNT]:
            self._discard(digest)

    def _get_path(self, digest: Digest) -> list[Block] | None:
        path = []
        while digest != self.tip.header.digest:
            if digest not in self._blocks:
                return None
            path.append(self._blocks[digest])
            digest = path[-1].header.context.parent_digest
        return path[::-1]

    def _reexecute(self, parent: ExecutedBlock, block: Block) -> ExecutedBlock | None:
        if block.header.rules_version != RULES_VERSION:
            check_known_rules(block.header)
            if not (self._earlier and self._earlier.can_execute(block.header)):
                return None
            self._earlier.execute_block(block, self.height)
            return self.add_executed(self._earlier.migrate_result(block))
        # The signatures take most of the time, and the header's outcome rejects every invalid one.
        for check in (_accept_signatures, self._signatures.check_signatures):
            if (executed := reexecute_block(parent.state, block, check)).header == block.header:
                return self.add_executed(executed)
        raise SafetyError(f"the result at height {block.header.context.height} differs from the signed one")

    def _restore(self, block: Block, state_bytes: bytes) -> ExecutedBlock:
        state = restore_checkpoint(self.genesis, block.header, state_bytes)
        self.snapshot_bytes = len(state_bytes)
        if self._earlier:
            self._earlier.add_snapshot(block.header, state_bytes)
        return ExecutedBlock(block, state)

    def _load_snapshot(self) -> ExecutedBlock | None:
        snapshot = self._store.read_snapshot()
        stored = self._store.read_block(snapshot[0]) if snapshot else None
        return self._restore(stored.block, snapshot[1]) if snapshot and stored else None

    def replay_store(self) -> None:
        """Execute the stored blocks above the tip, as far as they are readable."""
        self.is_replay_deferred, self.blocked_rules_version = False, None
        self._replay_earlier_blocks()
        self._prune()
        saved_height = self.height
        while self.height < self._store.height and (stored := self._store.read_block(self.height + 1)):
            if (executed := self._reexecute(self.tip, stored.block)) is None:
                self.blocked_rules_version = stored.block.header.rules_version
                return
            self.tip = executed
            self._prune()
            # A crash has kept this snapshot from being written.
            self._save_snapshot(executed)
            if executed.snapshot is not None and self.height >= saved_height + REPLAY_SNAPSHOT_BLOCK_COUNT:
                self._store.write_snapshot(saved_height := self.height, *executed.snapshot)

    def _save_snapshot(self, executed: ExecutedBlock) -> None:
        """Without the snapshots at an upgrade, a restart would need the other release, which may be gone."""
        if executed.snapshot is not None:
            self.snapshot_bytes = sum(map(len, executed.snapshot))
            save = (
                self._store.write_snapshot if _borders_upgrade(executed.header) else self._store.save_snapshot
            )
            save(executed.context.height, *executed.snapshot)

    def _replay_earlier_blocks(self) -> None:
        """Migrate only the last of their states."""
        block = self.tip.block
        while self._earlier and (height := block.header.context.height) < self._store.height:
            stored = self._store.read_block(height + 1)
            if stored is None or not self._earlier.can_execute(stored.block.header):
                break
            self._earlier.execute_block(block := stored.block, height)
        if self._earlier and block is not self.tip.block:
            self.tip = self._earlier.migrate_result(block)

    def _prune(self) -> None:
        if self._earlier and self.height and self.tip.header.rules_version == RULES_VERSION:
            self._earlier.close()
            self._earlier = None
        for digest, block in list(self._blocks.items()):
            context = block.header.context
            if context.height <= self.height or context.view <= self.tip.context.view:
                self._discard(digest)

    def _discard(self, digest: Digest) -> None:
        del self._blocks[digest]
        self._executed.pop(digest, None)
        self._logged_digests.discard(digest)
