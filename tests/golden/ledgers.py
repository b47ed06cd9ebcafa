"""Recorded inputs of the market, with digests of its results. Replaying them uses only integers.

`python -m tests.golden.ledgers FILE` exits 1 unless every result is the recorded one. It imports no site or
simulation code, so `make replay-matrix` can run it in bare environments.
"""

import argparse
import platform
import sys
from hashlib import sha256
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from gridquorum.protocol.blocks import Batch, Context
from gridquorum.protocol.encoding import ZERO_DIGEST, encode
from gridquorum.protocol.entries import PAYLOAD_OFFSET
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import Purpose, SigningKey
from gridquorum.protocol.merkle import hash_leaf
from gridquorum.validator.execution import execute_batches, execute_genesis

# Stands for the digest of the signer's previous entry. Those digests and the signatures are incompressible,
# and would make the file ten times as large.
PREVIOUS_DIGEST = b"\xa5" * 32
CHECKSUM_SIZE = 4


class RecordedBlock(msgspec.Struct, array_like=True):
    time_ms: int
    closes_round: bool
    # The index of the signer's seed and the payload, or else None and the whole entry.
    entries: list[tuple[int | None, bytes]]
    # Running checksums: of the outcomes and documents, and of the headers, which also cover the state.
    output_checksum: bytes = b""
    header_checksum: bytes = b""


class Ledger(msgspec.Struct, array_like=True):
    name: str
    genesis: Genesis
    seeds: list[bytes]
    blocks: list[RecordedBlock]


class Signers:
    def __init__(self, genesis, seeds):
        self._district, self._keys = genesis.fingerprint, [SigningKey(seed) for seed in seeds]
        self._indexes = {key.public_key: index for index, key in enumerate(self._keys)}
        self._digests = [PREVIOUS_DIGEST] * len(seeds)

    def compress_entry(self, entry):
        if (signer := self._indexes.get(entry.public_key)) is not None:
            message = entry.data[PAYLOAD_OFFSET:].replace(self._digests[signer], PREVIOUS_DIGEST)
            if self._sign(signer, message) == entry.data:
                self._digests[signer] = entry.digest
                return signer, message
        return None, entry.data

    def restore_entry(self, signer, data):
        if signer is not None:
            data = self._sign(signer, data)
            self._digests[signer] = hash_leaf(data)
        return data

    def _sign(self, signer, message):
        key, message = self._keys[signer], message.replace(PREVIOUS_DIGEST, self._digests[signer])
        return key.public_key + key.sign(self._district, Purpose.ENTRY, message) + message


def create_ledger(name, genesis, seeds, block_inputs):
    signers = Signers(genesis, seeds)
    blocks = [
        RecordedBlock(item.time_ms, item.closes_round, list(map(signers.compress_entry, item.entries)))
        for item in block_inputs
    ]
    ledger = Ledger(name, genesis, seeds, blocks)
    for block, checksums in zip(blocks, compute_checksums(ledger), strict=True):
        block.output_checksum, block.header_checksum = checksums
    return ledger


def execute_ledger(ledger):
    """Yield each ExecutedBlock."""
    executed, signers = execute_genesis(ledger.genesis), Signers(ledger.genesis, ledger.seeds)
    for height, block in enumerate(ledger.blocks, 1):
        entries = tuple(signers.restore_entry(*item) for item in block.entries)
        context = Context(0, height, height, 0, ZERO_DIGEST, block.time_ms, block.closes_round)
        executed = execute_batches(executed.state, context, (Batch(0, height, entries),) if entries else ())
        yield executed


def compute_checksums(ledger):
    output_hash, header_hash = sha256(), sha256()
    for executed in execute_ledger(ledger):
        # Without the version, a comparison can span the commit that opens the next one.
        outcome = msgspec.structs.replace(executed.header.outcome, rules_version=0)
        output_hash.update(encode((outcome, executed.header.document_roots)))
        header_hash.update(executed.header.digest)
        yield output_hash.digest()[:CHECKSUM_SIZE], header_hash.digest()[:CHECKSUM_SIZE]


def find_difference(ledger, may_change_state=False):
    """Describe the first block whose result is not the recorded one; None if there is none."""
    for index, (output_checksum, header_checksum) in enumerate(compute_checksums(ledger)):
        if output_checksum != ledger.blocks[index].output_checksum:
            return f"{ledger.name}: the outcome or a document differs at height {index + 1}"
        if header_checksum != ledger.blocks[index].header_checksum and not may_change_state:
            return f"{ledger.name}: the state or the header differs at height {index + 1}"
    return None


def write_ledgers(path, ledgers):
    path.write_bytes(zstandard.compress(msgspec.msgpack.encode(ledgers), 19))


def read_ledgers(path):
    ledgers = msgspec.msgpack.decode(zstandard.decompress(path.read_bytes()), type=list[Ledger])
    if not (ledgers and all(ledger.blocks for ledger in ledgers)):
        raise ValueError(f"{path} has no ledger, or a ledger without blocks")
    return ledgers


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    ledgers = read_ledgers(parser.parse_args().path)
    if difference := next(filter(None, map(find_difference, ledgers)), None):
        sys.exit(difference)
    block_count = sum(len(ledger.blocks) for ledger in ledgers)
    print(f"Python {platform.python_version()}, numpy {np.__version__}: {block_count} blocks are identical")


if __name__ == "__main__":
    main()
