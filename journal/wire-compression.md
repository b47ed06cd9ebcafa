# Compression on the wire

## Problem

A validator sent 310 kB a round, which takes 123 ms at 20 Mbit/s, and 200 rounds missed their 60 s there. Each batch was
compressed alone, with byte planes. Updates to sites, a third of the bytes, were not compressed.

## Options

Bytes per item on recorded rounds of a generated 400-site district: a cold solve and two re-solves, and rounds 41 to 73 of
a forced solve. A bid has 810 bytes, and a batch has 13.

| Option | Bid | Bid, forced | Outcome (1,614 B) | Request (2,338 B then) |
| --- | --- | --- | --- | --- |
| Byte planes, each batch alone, zstd -1 (until 8c16bc9) | 459 | 457 | 904 | 653 |
| XOR with the previous frame, byte planes, zstd -1 | 150 | 110 | 708 | 445 |
| One zstd stream, byte planes, zstd -1 | 137 | 103 | 683 | 410 |
| One zstd stream, zstd -1 | 192 | 120 | 460 | 593 |
| **One zstd stream, zstd 1** | 167 | 114 | 465 | 499 |

Most of a bid repeats the site's previous one exactly, so a plain stream gets most of the gain. It needs no numpy, and
no alignment: XOR fails as soon as one site is missing from a batch. Joining the planes had cost 0.85 ms a round, and the 30
bytes per bid that they would save are 5 ms at 20 Mbit/s. Sorting a batch by site would save 7 bytes per bid.

A stream per connection would compress each batch 30 times, at 20 to 30 us each. Instead one stream serves all peers, with
one rule: it restarts when a receiver has missed a chunk. The receiver's MAC tags follow uncompressed. It lives in `network/`,
so the node, the simulator and the adversaries see plain frames.

Requests are not compressed, because their size would tell an eavesdropper how a site's plan moves. They shrank to 1.0 kB
by themselves (`exchange-execution.md`). A site no longer gets an 800-byte receipt for a bid unless it asks (1d2149d).

In runs of 100 to 150 rounds, the work between solves included, a validator sent 311 kB a round before (200 rounds), 169 kB with
the streams alone, and 126 to 139 kB with the smaller requests and without the receipts. The later figures also count TLS.

## What failed

- **The first version was worse than byte planes at 4,000 sites.** With a window of 128 KiB and zstd's default hash table,
  a batch of 130 bids took 734 bytes per bid. A window of 512 KiB alone gave 616, and with 2^16 hash entries 197; level 1
  gives about 165. I had measured only batches of 13. Fixed by 925df02.
- **Compressed byte counts were an oracle.** Any member could read a relay's sent bytes, so a site could submit a guess of
  another's bid and see whether it compressed. A review by another model found that; status reports now count bytes before
  compression (0a4a241). A member that can also observe the validator's link can still confirm a guess.
- `decompressobj` cannot limit its output, and 4 bytes expand to 128 KiB. A `stream_writer` with a bounded sink can.

## At 40,000 sites

A relay's 1,290 bids have 1.1 MB, and outgrew the window of 512 KiB. Bytes per bid on recorded rounds of a generated 4,000-site district, in a solve's first
round and in later ones, and the us per bid to compress and to decompress on a busy machine:

| Coding | 13 sites | 130 | 1,290 | us at 1,290 |
| --- | --- | --- | --- | --- |
| The stream as it was | 285 / 155 | 291 / 137 | 568 / 567 | 4.2 / 1.1 |
| A larger window | 285 / 155 | 271 / 137 | 278 / 137 | 8.1 / 1.1 |
| ... and level 5 | 185 / 153 | 166 / 138 | 177 / 141 | 10.2 / 1.3 |
| **... and long-distance matching** (e0b8b75) | 189 / 161 | 171 / 144 | 173 / 144 | 7.8 / 0.9 |
| The archive's columns, per batch, against the last round and not aligned; all rounds | 162 | 131 | 129 | 6.0 / 7.1 |

Columns would save 15 to 40 bytes, or 5 to 12 ms of a 1 Gbit/s link per full round, and cost each receiver 250 ms. At 13 sites they take 57 us per bid. So
the goal of 110 bytes is missed on purpose, and the stream's one rule for a missed chunk still covers every fault.

Two things defeated any window. Readings pushed the last round out of it between solves. And the answer to one peer's `BatchRequest` went through the shared
stream, which then restarted for all others, so a faulty peer could keep every bid at its full size. Only batches with tags now join the stream.

The same commit compares a batch's tags at once, and saves two copies of each frame. `python -m benchmarks.receive_round` has synthetic vectors, and counts a
bid's tag. These are ms of CPU on a busy machine, for aa1ae1c and then e0b8b75 (92a828b at 40,000 sites), alternating:

| Sites | Bytes per bid | Receiving a round, before | After |
| --- | --- | --- | --- |
| 400 | 156 to 160 | 2.8 / 4.7 / 4.5 / 3.7 | 2.7 / 5.1 / 2.7 / 2.8 |
| 4,000 | 151 to 155 | 22.0 / 21.8 / 28.0 / 22.2 | 18.2 / 19.9 / 16.3 / 20.4 |
| 40,000 | 686 to 156 | 319 / 303 / 320 | 261 / 337 / 277 |

Three earlier runs at 4,000 sites, with 3 rounds instead of 30, were within their noise: 22 to 39 ms before, and 19 to 32 after.

### Without an object per bid

The goal was to receive a round of 4,000 sites in 14 ms. A prototype of the inner work alone (hash, MAC, key check, bidders), over fixed-size rows
in one buffer, took 16.2 ms against 19.2 with objects, and 112 against 149 at 40,000 sites, on a busy machine. The hash (0.9 us) and the MAC stay per bid, and
each MAC key is a cache miss. Only two or three rounds of a solve ask every site, so that is 0.1 s of a 40,000-site solve, for a second path through
authentication and admission. It was not adopted then; `entry-tables.md` has the version that replaced the objects, and the cost of sending 30 copies.
