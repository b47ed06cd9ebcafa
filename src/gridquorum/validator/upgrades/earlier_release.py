"""The earlier release as a child process, which executes the blocks of its rules."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import IO, cast

from gridquorum import market
from gridquorum.config.installation import Installation
from gridquorum.protocol.blocks import Block, Header
from gridquorum.protocol.encoding import Digest, encode
from gridquorum.protocol.errors import SafetyError, ServiceError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.merkle import Document
from gridquorum.validator.execution import ExecutedBlock, create_genesis_header
from gridquorum.validator.upgrades import executor_script
from gridquorum.validator.upgrades.executor_script import read_frame, write_frame


class EarlierRelease:
    """The process starts with the first block, so a validator that is past the upgrade has none."""

    def __init__(self, installation: Installation, genesis: Genesis) -> None:
        self._installation = installation
        self._genesis = genesis
        self._process: subprocess.Popen[bytes] | None = None
        self._snapshot: tuple[Header, bytes] | None = None
        # The blocks whose states the process has, or gets with `_snapshot`.
        self._height_by_digest: dict[Digest, int] = {create_genesis_header(genesis).digest: 0}

    def add_snapshot(self, header: Header, state_bytes: bytes) -> None:
        if header.rules_version == self._installation.rules_version:
            self._snapshot, self._height_by_digest[header.digest] = (
                (header, state_bytes),
                header.context.height,
            )

    def can_execute(self, header: Header) -> bool:
        has_parent = header.context.parent_digest in self._height_by_digest
        return has_parent and header.rules_version == self._installation.rules_version

    def execute_block(self, block: Block, min_height: int) -> None:
        """Raises SafetyError unless the result is the block's. States below `min_height` are dropped."""
        header = block.header
        with self._open_pipes() as (requests, responses):
            if self._snapshot is not None:
                write_frame(requests, ("restore", encode(self._snapshot[0]), self._snapshot[1]))
                self._snapshot = None
            write_frame(requests, ("execute", encode(block), min_height))
            if read_frame(responses) != header.digest:
                raise SafetyError(f"the result at height {header.context.height} differs from the signed one")
        heights = self._height_by_digest | {header.digest: header.context.height}
        self._height_by_digest = {
            digest: height for digest, height in heights.items() if height >= min_height
        }

    def execute_migration(self, parent: Header, state_bytes: bytes, block: Block) -> None:
        """Execute the release's first block, on the state of the release before it."""
        with self._open_pipes() as (requests, _):
            write_frame(requests, ("migrate", encode(parent), state_bytes))
        self.execute_block(block, parent.context.height)

    def export_result(self, header: Header) -> tuple[bytes, list[list[bytes]]]:
        """Return the encoded state, and the leaves of the documents, of a block that has been executed."""
        with self._open_pipes() as (requests, responses):
            write_frame(requests, ("export", header.digest))
            state_bytes, documents = read_frame(responses)
        return state_bytes, documents

    def migrate_result(self, block: Block) -> ExecutedBlock:
        """`block` must have been executed."""
        header = block.header
        state_bytes, documents = self.export_result(header)
        state = market.migrate_state(self._genesis, header.rules_version, state_bytes, header.state_root)
        return ExecutedBlock(block, state, tuple(map(Document, documents)))

    def close(self) -> None:
        if self._process is not None:
            self._process.kill()
            with suppress(BrokenPipeError):
                self._process.communicate()
        self._process, self._snapshot, self._height_by_digest = None, None, {}

    @contextmanager
    def _open_pipes(self) -> Iterator[tuple[IO[bytes], IO[bytes]]]:
        is_new, command = self._process is None, (*self._installation.command, executor_script.__file__)
        try:
            # In its own session, so that Ctrl-C stops only this process. It ends when its stdin closes.
            process = self._process = self._process or subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
            )
            requests, responses = cast(IO[bytes], process.stdin), cast(IO[bytes], process.stdout)
            if is_new:
                write_frame(requests, encode(self._genesis))
            yield requests, responses
        except (EOFError, OSError) as error:
            name = self._installation.name
            raise ServiceError(
                f"release {name} at {command[0]} failed to execute a block; see its error"
            ) from error
