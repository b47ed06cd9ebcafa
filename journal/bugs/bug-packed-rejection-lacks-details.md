# Among many rejections, a signer learned no fresh number

**Found by** the project's own records; see [one-verdict.md](../one-verdict.md).

**How it showed.** Above 128 rejections for one reason, a block omitted `next_sequence` and `first_height`. A meter then dropped readings that it would have renumbered, and a command failed or named the wrong height. Anyone could cause that with replays.

**Cause.** The header packs such rejections into a set of indexes, since it goes to every site.

**Fix.** Up to 128 that have such a field stay listed, in a window that moves with the height. A client takes a packed `REPLAY`, or a packed `DUPLICATE` of an entry that is no bid or reading, as no answer, and sends the entry again. Listing all of them would have let a faulty leader add 3 MB to a header at 40,000 sites.

**Cost.** Such an entry waits for its timeout, 3 s or more. A header is no larger than before at worst.

**Test.** `tests/market/test_packed_rejections.py`.
