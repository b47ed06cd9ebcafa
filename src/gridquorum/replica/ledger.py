"""Copies the finalized blocks, and executes them, since only that yields their schedules and bills."""

import asyncio
import logging
import time
from contextlib import closing
from math import inf
from pathlib import Path
from typing import Final

from gridquorum.client import Observer, Reader, ReadError, Verified, Verifier
from gridquorum.client.reader import KeyRefusedError
from gridquorum.kernels import load_kernels
from gridquorum.protocol.blocks import Block, Header
from gridquorum.protocol.changes import RosterReference
from gridquorum.protocol.errors import ServiceError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.rules import describe_rules
from gridquorum.protocol.votes import Committee
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, Disk
from gridquorum.storage.store import Store, compute_store_limits
from gridquorum.validator.chain import Chain
from gridquorum.validator.hosting.client_links import count_concurrent_block_reads
from gridquorum.validator.hosting.lane_library import choose_lane_function
from gridquorum.validator.limits import Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.upgrades.preparation import open_earlier_release

# A validator gives reads a tenth of its time during a solve.
READ_TIMEOUT_S: Final = 30.0
RETRY_DELAY_S: Final = 5.0
MAINTENANCE_POLL_S: Final = 1.0
CONFIRMATION_PERIOD_S: Final = 2.0
# It leaves time for one validator that does not answer.
MAX_CONFIRMATION_AGE_S: Final = 15.0

_logger: Final = logging.getLogger(__name__)


class ReplicaLedger:
    """Its directory has the format of a validator's, and may begin as a copy of one."""

    def __init__(self, genesis: Genesis, disk: Disk, directory: Path) -> None:
        open_store = Store.open if disk.list_files() or disk.list_files(ARCHIVE_DIRECTORY) else Store.create
        load_kernels(directory)
        self.store = open_store(disk, genesis.fingerprint, compute_store_limits(len(genesis.sites)))
        # A validator that is started on this directory must not take its votes for current.
        self.store.set_voting_floor(None)
        signatures = SignatureCache(genesis.fingerprint, len(genesis.sites), choose_lane_function())
        self.chain = Chain(genesis, self.store, signatures, open_earlier_release(directory, genesis))
        self._final_height = 0
        # The monotonic time of the latest header that the validators have named, and its members.
        self._confirmation: tuple[float, RosterReference | None] = -inf, None
        self._has_new_header = asyncio.Event()

    @property
    def max_block_bytes(self) -> int:
        roster = self.chain.tip.state.roster
        return Limits(len(roster.sites), roster.committee.size).max_block_bytes

    @property
    def has_current_members(self) -> bool:
        """Whether the validators have recently shown that it lacks no revocation of a key."""
        time_s, reference = self._confirmation
        is_recent = time.monotonic() - time_s <= MAX_CONFIRMATION_AGE_S
        return is_recent and not self.chain.tip.state.roster.members.is_outdated(reference)

    async def follow_validators(self, verifier: Verifier, key: SigningKey) -> None:
        """Run until cancelled."""
        with (
            closing(Observer(verifier, key, self._handle_header, max_gap_size=0)),
            closing(reader := Reader(verifier, key, READ_TIMEOUT_S)),
        ):
            while await self._has_new_header.wait():
                self._has_new_header.clear()
                self._check_recoveries(verifier)
                try:
                    await self._copy_blocks(reader)
                except ReadError as error:
                    _logger.warning("cannot read the blocks above height %d: %s", self.chain.height, error)
                    self._has_new_header.set()
                    await asyncio.sleep(RETRY_DELAY_S)

    async def confirm_members(self, verifier: Verifier, key: SigningKey) -> None:
        """Run until cancelled. Raises ServiceError once the validators refuse `key`."""
        with closing(Reader(verifier, key)) as reader:
            while True:
                start_s = time.monotonic()
                try:
                    self._confirmation = start_s, (await reader.read_header()).value.outcome.roster
                except ReadError:
                    await _check_key(reader, verifier.committee)
                await asyncio.sleep(CONFIRMATION_PERIOD_S)

    async def maintain_store(self) -> None:
        """Run until cancelled."""
        while True:
            if job := self.store.take_maintenance_job():
                await asyncio.to_thread(job.run)
                self.store.finish_maintenance_job(job)
            else:
                await asyncio.sleep(MAINTENANCE_POLL_S)

    def _handle_header(self, header: Header) -> None:
        self._final_height = header.context.height
        self._has_new_header.set()

    def _check_recoveries(self, verifier: Verifier) -> None:
        if self.chain.height and (height := verifier.find_discarding_height(self.chain.tip.header)):
            raise ServiceError(
                f"a recovery has discarded this replica's blocks from height {height:,} on; "
                "start from a copy of a validator's data directory"
            )

    async def _copy_blocks(self, reader: Reader) -> None:
        height = self.chain.height
        # A block that was finalized through a descendant is committed with that one.
        while height < self._final_height:
            while self.store.is_log_full:
                await asyncio.sleep(MAINTENANCE_POLL_S)
            reader.members = self.chain.tip.state.roster.members
            last_height = min(height + count_concurrent_block_reads(self.max_block_bytes), self._final_height)
            for result in await asyncio.gather(*map(reader.read_block, range(height + 1, last_height + 1))):
                self._add_block(result)
            height = last_height

    def _add_block(self, result: Verified[Block]) -> None:
        """Raises SafetyError if the block is on a fork, or if its execution gives another header."""
        self.chain.add_block(result.value)
        if len(result.proof.headers) == 1 and not self.chain.commit(result.proof.certificate):
            rules = describe_rules(result.value.header.rules_version)
            raise ServiceError(
                f"cannot execute the blocks from height {self.chain.height + 1} on, which have "
                f"{rules}; start from a copy of a validator's data directory"
            )


async def _check_key(reader: Reader, committee: Committee) -> None:
    results = await asyncio.gather(
        *map(reader.open_connection, range(committee.size)), return_exceptions=True
    )
    if sum(isinstance(result, KeyRefusedError) for result in results) > committee.size - committee.quorum:
        raise ServiceError("the validators refuse this replica's key; start it with a current auditor's key")
