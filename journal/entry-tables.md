# Entries as tables

## Problem

At 40,000 sites a full round took 5 to 9 s (`forty-thousand-sites.md`). For each bid the event loop of every validator built an `Entry`, a `Bid` and
four byte strings, called a hash and a MAC, and later encoded the bid again for the log. The market then took the objects apart to get arrays.

## Roofline

Microseconds of CPU per bid of 877 bytes, on a busy AMD EPYC machine with SHA instructions.

| Step | Floor | Why it stays |
| --- | --- | --- |
| Decompression | 1.0 | The stream makes a bid 156 bytes on the wire. |
| SHA-256 | 0.65 | A receipt and a site's own read need a leaf per entry, and one hash of the whole batch takes the same time. |
| MAC | 0.4 | Each site has its own key, so no MAC can cover a batch. It covers the digest, so the bid is read once. |
| Three copies | 0.2 | |
| Checksum of the log | 0.2 | |
| Sum | 2.5, or 100 ms a round | |
| A signature, for comparison | 55 | `signature-checks.md` |

The MAC cannot wait for the bids that stand, because a forged bid of an honest site would move the prices in its round.

## Design

`EntryTable` is the encoded array of a batch's entries, a matrix of their offsets and numbers, and their digests. One kernel fills it, a second
checks the keys and MACs, and a third checks signatures. They call OpenSSL and libsodium by address, so no cryptography is our own, and the GIL is released.
The market reads columns from the block's table. The stored and the sent encoding of a batch, and all digests, are those of 0.1.0.

The scanner knows only the usual encodings of a bid and a reading. Everything else goes to msgspec, which stays the definition of a valid entry, and
a fuzz test compares the two. The MAC changed from BLAKE2s to BLAKE2b, since libsodium has only that.

The log frame of a block's body gets its position on the loop, and a job writes it in pieces of 1 MB from the tables' buffers. Any sync first completes
that write, so a crash leaves at worst a torn tail. A wrongly predicted block is still written twice: frames per batch would have changed the log's format.

## Gains

`python -m benchmarks.receive_round`, in ms of CPU per full round; c17721e and 7465995 alternated on a busy machine.

| Sites | Receiving, before | After | Log, before | After |
| --- | --- | --- | --- | --- |
| 62, like an active round of 400 | 0.9 / 1.0 / 1.1 | 1.7 / 1.7 / 1.5 | | |
| 400 | 2.7 / 2.7 / 3.4 | 2.7 / 3.3 / 2.9 | 0.7 | 0.5 |
| 4,000 | 25 / 35 / 26 | 15 / 17 / 20 | 5.6 / 6.7 / 6.7 | 3.8 / 3.2 / 4.0 |
| 40,000 | 236 / 256 / 237 | 165 / 151 / 190 | 143 / 155 / 165 on the loop | 30 / 25 / 32 in a job |

The write alone varies from 20 to 120 ms at 40,000 sites, with the state of the page cache. The larger gain is the market's, which needs no objects either.

**Small batches lose.** Two kernel calls and their arrays cost 20 us more per batch than parsing two entries did, and about three times that with cold caches.
A second path for small batches would have won that back, at the price of every rule twice.

## What lost or failed

- **No `bytes` per entry at all.** With the entries as one `msgspec.Raw`, decoding and scanning take 0.73 instead of 1.22 us per bid (objects: 2.73). That is 20 ms of a
  full round, but clients, the archive and the fuzz tests would all lose the typed field. msgspec still creates those strings, and no Python code touches them.
- **Parsing and MACs in a job** (61bcd8b, removed by 085c1a4). On separate machines they took a sixth of the loop's time in a solve of 40,000 sites. With 200 batches
  and 300 ms of other work on the loop, the job cut the loop's CPU from 450-535 to 375-405 ms, but the wall time only from 450-535 to 425-500 ms, and added 30 ms of CPU. Both threads
  need the GIL. It also needed a debt per relay, since its checks escaped the throttle.
- **The first version was slower at 400 sites**, 3.9 against 2.7 ms, because `array.ctypes.data` takes over a microsecond. Kernels now read the address themselves (3ccc90e).
- **A new field of `Bid` sent every bid to the slow path**, which was correct and three times slower than the objects. No test noticed, so one now demands that the
  scanner knows every bid and reading that this release encodes.
- **Encoding a batch once for all peers.** It was already compressed once. A relay's 1,290 bids take 5.3 ms to compress, 4.1 ms to encode and frame 30 times, and
  5.9 MB, which is 48 ms at 1 Gbit/s. Saving the 4 ms needs a second way to send. Delta coding would save at most a quarter of the bytes (`wire-compression.md`).
- **Work per step that grew with the district** appeared in no benchmark of receiving. The leader copied the set of all awaited sites in every step, and a relay
  intersected its sites with it after every bid. Both are incremental since 4db7234, which was not timed alone.
