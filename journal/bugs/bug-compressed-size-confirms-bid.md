# A batch's compressed size confirmed a guess of a bid

**Found by** the project's own records; see [wire-compression.md](../wire-compression.md).

**How it showed.** A relay compressed all its sites' bids as one zstd stream. A member that could observe the link submitted a guess of another site's bid, and saw 115 bytes for a right one and 919 for a wrong one.

**Cause.** One key's entry could refer to another's.

**Fix.** Each entry is now sent as its XOR with the previous entry of the same signer, without the zero bytes (`network/deltas.py`). A chunk's size is a sum with one term per entry, which only its signer influences. A forged entry can name any key, so it has no predecessor and is none.

| Rejected on paper | Why |
| --- | --- |
| No compression | 200 rounds miss their 60 s at 20 Mbit/s. |
| A secret byte substitution per signer, before zstd | The shared statistics of literals would leak the substitution over time. |
| A zstd stream per signer | A receiver would make one call per bid, and keep a window per site. |

**Cost.** On the recorded bids of four solves, at 13 sites per relay, a bid takes 172 bytes instead of 166. In a first round it takes 366 instead of 284, since a vector that has moved by an interval no longer matches. Receiving takes the same time within the noise (`benchmarks.receive_round`, 400 and 4,000 sites).

**What remains.** An observer of the link still sees how many bytes of a relay's bids change from round to round.

**Test.** `tests/privacy/test_traffic_counters.py`.
