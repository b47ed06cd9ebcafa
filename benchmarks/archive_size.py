"""Measures the archive on the blocks of a generated district with real agents and meters.

    python -m benchmarks.archive_size [--sites 400] [--as-sites 40000] [--segments 2] [--seed 1]

`--as-sites` shrinks the chunks by the ratio of the two counts, so that each holds as many minutes and rounds
as in that larger district. The cold solve is left out.
"""

import argparse
import gc
import tempfile
import time
from pathlib import Path

import zstandard

from gridquorum import market
from gridquorum.protocol.blocks import Batch, Block, Context, FinalizedBlock, Header
from gridquorum.protocol.encoding import ZERO_DIGEST, encode
from gridquorum.protocol.keys import SIGNATURE_SIZE
from gridquorum.protocol.outcome import DocumentKind, Outcome
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.protocol.units import DAY_MS, IDLE_BLOCK_INTERVAL_MS, MINUTE_MS
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from gridquorum.storage import chunks, snapshots
from gridquorum.storage.archive import ArchiveReader, get_segment_name, write_segment
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.store import DEFAULT_LIMITS

RELAY_COUNT = 31
SOLVES_PER_DAY = 128
IDLE_BLOCKS_PER_DAY = DAY_MS // IDLE_BLOCK_INTERVAL_MS
# With the certificate of 31 validators; see docs/performance.md.
HEADER_BYTES = 1620
SEGMENT_BLOCK_COUNT = DEFAULT_LIMITS.archive_block_count
SEGMENT_MINUTES = SEGMENT_BLOCK_COUNT * IDLE_BLOCK_INTERVAL_MS // MINUTE_MS
KINDS = {"bids": Bid, "readings": Reading, "schedules": DocumentKind.SCHEDULE, "bills": DocumentKind.BILLS}


def record_segments(site_count, segment_count, seed, directory):
    """Return each segment's blocks, and the last state."""
    segments = [[]]
    generate_scenario(directory, site_count, day_count=1, seed=seed)
    district = InProcessDistrict(
        load_scenario(directory),
        on_block=lambda block, result: segments[-1].append((block, result.outcome, result.documents)),
    )
    district.run_until(1)
    for index in range(segment_count):
        segments.append([])
        district.run_until(1 + (index + 1) * SEGMENT_MINUTES)
    return segments[1:], district.state


def select_kind(segment, kind):
    """Return blocks with only the items of one kind. Entries of no listed kind count as bids."""
    for height, (block, outcome, documents) in enumerate(segment, 1):
        entries = [
            entry.data
            for entry in block.entries
            if (Reading if isinstance(entry.payload, Reading) else Bid) is kind
        ]
        # The order in which entries arrive is random.
        entries.sort(key=lambda data: data[32 : 32 + SIGNATURE_SIZE])
        batches = tuple(
            Batch(0, 0, tuple(entries[start : start + 256])) for start in range(0, len(entries), 256)
        )
        leaves = tuple(
            item.leaves for key, item in zip(outcome.document_kinds, documents, strict=True) if key is kind
        )
        context = Context(0, 0, height, 0, ZERO_DIGEST, block.time_ms, False)
        outcome_bytes = encode(Outcome(b"", None, None, None, (), (), rules_version=outcome.rules_version))
        header = Header(context, ZERO_DIGEST, ZERO_DIGEST, ZERO_DIGEST, False, (), outcome_bytes)
        yield FinalizedBlock(Block(header, batches), leaves, None)


def measure_kind(segments, kind, disk):
    """Return the item count, the bytes, and the CPU seconds of sealing and of reading."""
    item_count = size = write_s = read_s = 0
    name = get_segment_name(range(1, 1 + SEGMENT_BLOCK_COUNT))
    for segment in segments:
        blocks, start_s = list(select_kind(segment, kind)), time.process_time()
        write_segment(disk, name, ZERO_DIGEST, blocks)
        middle_s, reader = time.process_time(), ArchiveReader(disk, ZERO_DIGEST, SEGMENT_BLOCK_COUNT)
        for height, finalized in enumerate(blocks, 1):
            batches, documents = reader.read_batches(height), reader.read_documents(height)
            if (batches, documents) != (finalized.block.batches, finalized.documents):
                raise RuntimeError(f"height {height} differs from the block that was sealed")
            item_count += sum(len(batch.entry_bytes) for batch in batches) + sum(map(len, documents))
        size, write_s = size + disk.get_size(name), write_s + middle_s - start_s
        read_s += time.process_time() - middle_s
    return item_count, size, write_s, read_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--as-sites", type=int, nargs="+", default=[400, 40_000])
    parser.add_argument("--segments", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    gc.disable()
    chunk_limits = chunks.MIN_CHUNK_BYTES, chunks.MAX_CHUNK_BYTES
    # Each kind is sealed alone, with one of a site's three tracks.
    chunks.CHUNK_BYTES_PER_TRACK *= 3
    with tempfile.TemporaryDirectory() as name:
        segments, state = record_segments(
            options.sites, options.segments, options.seed, Path(name) / "scenario"
        )
        solve_count = sum(outcome.solve_end is not None for segment in segments for _, outcome, _ in segment)
        snapshot_size = len(zstandard.compress(market.encode_state(state), snapshots.COMPRESSION_LEVEL))
        disk = FileDisk(Path(name) / "data")
        for site_count in options.as_sites:
            scale = site_count / options.sites
            chunks.MIN_CHUNK_BYTES, chunks.MAX_CHUNK_BYTES = (limit / scale for limit in chunk_limits)
            print(f"As {site_count} sites   items a day  bytes each  seal us  read us  MB a day")
            snapshot_count = IDLE_BLOCKS_PER_DAY / (
                snapshots.SEGMENTS_PER_ARCHIVED_SNAPSHOT * SEGMENT_BLOCK_COUNT
            )
            total_size = IDLE_BLOCKS_PER_DAY * HEADER_BYTES + snapshot_count * snapshot_size * scale
            print(f"{'headers, snapshots':58}{total_size / 1e6:10.0f}")
            day_factor = DAY_MS / (MINUTE_MS * SEGMENT_MINUTES * len(segments))
            for label, kind in KINDS.items():
                count, size, write_s, read_s = measure_kind(segments, kind, disk)
                factor = scale * day_factor
                if kind in (Bid, DocumentKind.SCHEDULE):
                    factor = scale * SOLVES_PER_DAY / solve_count
                total_size += size * factor
                print(
                    f"{label:16}{count * factor:12.0f}{size / count:12.1f}{1e6 * write_s / count:9.1f}"
                    f"{1e6 * read_s / count:9.1f}{size * factor / 1e6:10.0f}"
                )
            print(f"{'total':58}{total_size / 1e6:10.0f}")
        print(f"The run had {solve_count * day_factor:.0f} solves a day; the table is for {SOLVES_PER_DAY}.")


if __name__ == "__main__":
    main()
