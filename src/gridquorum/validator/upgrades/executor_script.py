"""Executes blocks for the next release. It runs in the earlier installation, whose modules it imports.

Requests on stdin and responses on stdout are MessagePack values, each after its size. The first request is
the genesis. States are kept by header digest.
"""

import sys
from contextlib import suppress
from typing import IO, Any

from msgspec import msgpack, structs

from gridquorum import market
from gridquorum.protocol.blocks import Block, Header
from gridquorum.protocol.genesis import Genesis
from gridquorum.validator import execution
from gridquorum.validator.execution import ExecutedBlock, execute_batches, execute_genesis

_SIZE_BYTES = 4


def write_frame(file: IO[bytes], value: Any) -> None:
    data = msgpack.encode(value)
    file.write(len(data).to_bytes(_SIZE_BYTES) + data)
    file.flush()


def read_frame(file: IO[bytes]) -> Any:
    """Raises EOFError if the other process has ended."""
    size = int.from_bytes(file.read(_SIZE_BYTES))
    if not size or len(data := file.read(size)) < size:
        raise EOFError
    return msgpack.decode(data)


def _encode_state(state: market.State) -> bytes:
    """An open solve is abandoned, and its interval's roll solve is due again."""
    if state.solve is not None:
        state = structs.replace(state, solve=None, rolled_interval=state.rolled_interval - 1)
    return market.encode_state(state)


def _execute_block(parent_state: market.State, block: Block) -> ExecutedBlock:
    """Releases before 0.4.0 have no recovery, and so no function for a block that may hold one."""
    if hasattr(execution, "reexecute_block"):
        return execution.reexecute_block(parent_state, block)
    return execute_batches(parent_state, block.header.context, block.batches)


def _serve_requests(requests: IO[bytes], responses: IO[bytes]) -> None:
    genesis = msgpack.decode(read_frame(requests), type=Genesis)
    executed = execute_genesis(genesis)
    blocks = {executed.header.digest: executed}
    while True:
        match read_frame(requests):
            case ["restore", header_bytes, state_bytes]:
                header = msgpack.decode(header_bytes, type=Header)
                state = market.restore_state(genesis, state_bytes, header.state_root)
                blocks[header.digest] = ExecutedBlock(Block(header, ()), state)
            case ["migrate", header_bytes, state_bytes]:
                header = msgpack.decode(header_bytes, type=Header)
                state = market.migrate_state(genesis, header.rules_version, state_bytes, header.state_root)
                blocks[header.digest] = ExecutedBlock(Block(header, ()), state)
            case ["execute", block_bytes, min_height]:
                block = msgpack.decode(block_bytes, type=Block)
                executed = _execute_block(blocks[block.header.context.parent_digest].state, block)
                blocks = {
                    digest: item for digest, item in blocks.items() if item.context.height >= min_height
                }
                blocks[executed.header.digest] = executed
                write_frame(responses, executed.header.digest)
            case ["export", digest]:
                documents = [document.leaves for document in blocks[digest].documents]
                write_frame(responses, (_encode_state(blocks[digest].state), documents))


if __name__ == "__main__":
    with suppress(EOFError, BrokenPipeError):
        _serve_requests(sys.stdin.buffer, sys.stdout.buffer)
