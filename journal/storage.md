# Storage

## Problem
Each round syncs twice before a vote may leave, once with a body of about 360 KB, and in the benchmark 31
validators share one disk. A day at 400 sites is about 1 GB of blocks, to be kept in under 500 MB. A restart must
tell a torn tail (vote again at once) from damage (rejoin). Erring towards a rejoin is not safe either: after a
power loss at all sites, more than 10 rejoining validators would halt the ledger for good.

Prototype results for an fdatasync of 330 KB by 31 writers: an append-only file 6.7 ms, SQLite 7.8 ms (p99
127 ms), LMDB 10.9 ms. Hence a log of our own.

## The write path
`benchmarks/storage_log.py`, 31 processes, median ms per round in three alternating runs, load average about 12.

| Variant | Staging | Notarize sync | Finalize sync | Total |
| --- | --- | --- | --- | --- |
| Append, then sync | 0 | 6.9, 5.7, 7.4 | 1.9, 1.7, 1.8 | 9.1, 7.7, 9.4 |
| Start write-back before execution | 0.5 | 2.7, 2.7, 1.9 | 1.7, 1.4, 1.4 | 5.3, 4.8, 4.2 |
| Recycled segments | 0 | 4.7, 5.3, 4.9 | 1.4, 1.4, 1.5 | 6.3, 7.0, 6.5 |
| Both (chosen) | 0.5 | 0.9, 0.8, 0.7 | 0.9, 0.7, 0.6 | 2.5, 2.1, 1.9 |

With both, the sync of a body costs about what the sync of a vote does, so only the two flushes and the encoding
remain. Write-back starts with `sync_file_range`.

Not taken:
- zstd in the log. On a real round of 351 KB, level 1 gives 241 KB for 0.53 ms and level -5 gives 325 KB for
  0.10 ms. The write is already hidden behind execution, so this would only add CPU time.
- A helper thread or `posix_fadvise` for write-back; neither was measured. Staging takes 0.5 ms including the
  encoding and the checksum, which bounds the gain, and `POSIX_FADV_DONTNEED` evicts pages that sealing reads.
- Filling the first segments with zeros. It would gain 2 to 3 ms a round, but only until recycling starts, after
  about 45 minutes of ledger time. Short benchmarks therefore run mostly on the second row.

## Torn tail or damage
"An invalid frame followed by a valid one is damage" is wrong, because unsynced pages reach the disk in any
order. Each frame therefore records the position that was durable when it was written, and invalid bytes are
damage only below such a position. A marker frame after each sync extends this to the last vote without another
flush. A random salt per segment keeps stale frames of a recycled file, and frames that a site embeds in an entry,
from being taken for real ones. Each boot starts a new segment, so frames beyond a tear cannot come back.

A boot syncs what it has read. After SIGKILL, unsynced votes are still readable, and would otherwise be resent
without being durable.

## The archive
`benchmarks/storage_archive.py` (in commit 80d9750; since replaced by the soak) on winter-400: five warm solves of 19 to 23 rounds, scaled to a day (977 MB raw).
Chunk sizes were varied by editing the constant.

| Coding | Chunk | MB a day | Random block read, median ms |
| --- | --- | --- | --- |
| Differences per signer, zigzag, byte planes, zstd 3 | 1 MiB | 341 | 2.1 |
| ... | 4 MiB | 275 | 4.8-5.3 |
| ... with zstd 1 / 9 | 4 MiB | 282 / 273 | 7.1 / 4.9 |
| ... | 16 MiB | 258 | 1.7 (worst 12) |
| zstd 3 with a long window | 4 MiB | 295 | 2.1-2.5 |
| zstd 3 with a long window (chosen) | 8 MiB | 277 | 1.0-1.2 (worst 8-21) |
| zstd 3 with a long window, one stream for everything | none | 246 | no random access |

The median falls with larger chunks because a whole solve then fits in one, and most heights lie in chunks of
small blocks.

The wrong guess: delta coding was built first, expecting a large gain. It gains 7% at equal chunk size. Its
vectors take only 44 MB a day; the rest is mostly signatures and digests, which no coding shrinks. Plain zstd with
twice the chunk size is as small and needs no code, so the codec was removed. It is `storage/body_codec.py` in
commit 19b0ce9.

Segments cover fixed ranges of heights, so a file's name is computed and there is no table that grows with the
history. Backfilled and repaired blocks go through the log like new ones, and sealing merges them with the
existing file, which leaves one write path to test against crashes.

## The archive of 40,000 sites

Plain zstd lives on a signer's previous entry in the same chunk. At 40,000 sites one full round has 35 MB and a minute of readings 6.5 MB, so a
reading repeated its key and its predecessor's digest, and a solve's first bid and its row were each stored whole. A day was estimated at 33 GB, against
a goal of 15. So delta coding came back (847817a), for a different reason than the one for which it had lost.

Bytes per vector on the recorded rounds of 400 sites, with zigzag coding, byte planes and zstd 3:

| Coded against | Bytes |
| --- | --- |
| Nothing / the previous interval | 328 / 263 |
| The previous round, dense / with a bitmap of the changed values | 20-54 / 19-44 |
| ... in the first round of a roll, without / with alignment by the time of day | 260 / 39 |
| The first vector of up to 45 minutes before, aligned | 41-63 |

The last row decided the design: an old base costs only 25 bytes more than the latest one, so a chunk needs just the segment's bases, and no chain
of earlier chunks. Options that lost:

- **One decoder state per segment** would save about a tenth more. A random read would replay up to a gigabyte, and a backfill reads downwards.
- **Coding readings against the schedule.** Of a reading's 75 bytes, 64 are its signature, so at most 8 could be gained, and a reader would need the
  market's state. Only fewer signatures would shrink the 5.6 GB further.
- **Rebuilding a whole chunk per read**, the first version, would have blocked a validator for over a second (200,000 readings at 5 to 8 us). Items are now rebuilt on demand.
- **One base for a site's bids and its rows** would save 0.6 GB a day, and needs the payloads parsed. The format would then change with them.

A wrong guess: `omit_defaults` did not drop the index's new field from a chunk of the old format, so release 0.1.0 could not have read it. A test of
the raw index found that.

`docs/performance.md` has the sizes. When every round asked every site (11 bids per site and solve), the same benchmark gave 16.0 GB for the run's 169 solves a day,
or 13.7 GB for 128. Scaling by solves understates the bases, which are per segment, by up to 0.3 GB.

Times on a busy machine, for 34 minutes of a recorded 4,000-site district tiled to 40,000, with 1.6 million entries:

| Operation | CPU time |
| --- | --- |
| Sealing, on the maintenance thread | 14 s |
| Reading all blocks in order | 12 s |
| A block at a random height: median / worst of 40 | 49 / 570 ms |

## The log and snapshots of 40,000 sites

A full round's 35 MB, in ms of CPU on a busy machine: encoding 31, checksum 7, framing 24, and the write 116 into a new file or **7 into a recycled one**.
Four spares of 16 MiB cover a sixteenth of the log between two seals at that size, so segments now have 6 KiB per site. The log stays uncompressed:

| Option | Bytes per bid | Extra CPU per round, ms |
| --- | --- | --- |
| **Raw** | 875 | 0 |
| zstd -1 | 793 | 46-71 |
| The archive's columns | 130 | 240 (6 us per bid) |

Deltas against an earlier frame would also let one damaged frame take the later ones with it. A sync of the raw round took 9 to 19 ms, behind the execution.

The state takes 9.4 kB per site, or 377 MB. It was encoded twice per checkpoint, and decompressed on the event loop for every peer that asked. It is now
encoded once, and sent as stored, at about a third of that size. It is still hashed whole at each checkpoint and sent in one frame, which is what breaks next.

## The wait for a sync

`python benchmarks/storage_log.py`: 31 validators on one disk, 355 KB bodies, range of three medians.

| Time that a round waits for storage | ms |
| --- | --- |
| Recycled log segments (the steady state) | 1.9-2.5 |
| New log segments (until the first segment is dropped) | 4.2-5.3 |

## One site's leaf from the archive

A statement reads one bill per interval, one row per schedule, and the readings at each boundary. For each, a validator rebuilt all of the document's
leaves or the block's entries, and hashed them, on its event loop. So one site's day cost as much as the district's: by extrapolation 150 s at 40,000 sites.

| Option | Verdict |
| --- | --- |
| The agent keeps the proofs that it receives | Not built. It never sees its meter's receipts, and a statement must also work without the agent's disk. |
| Chunks striped by site range | Not built. An entry's siblings in its block's tree are of any sites, so it would help only rows and bills. |
| Bills that name the height of their closing reading | Not built. It saves blocks, not the cost of one. |
| **Keep the digest of every subtree of 64 leaves, and unpack only the tracks that are read** | 0.5 bytes per item |

CPU time in ms at 8,000 sites, one run on a busy machine; the chunk is not cached:

| Read | Whole | One subtree |
| --- | --- | --- |
| A row | 63 to 68 | 4.3 to 4.9 |
| An entry of a full round | 97 | 7 |
| A reading | 29 and 56 | 6 and 20 |

It is still linear, since a chunk's columns are decompressed whole, but at zstd's speed instead of the interpreter's. Rebuilding a whole schedule
became a tenth slower (50 to 56 ms), for the gather. The archive grew by 0.3%.
