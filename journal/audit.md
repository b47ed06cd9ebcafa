# The audit

## Problem
An audit must run at least 500 times faster than the time it covers, and must notice a truncated copy, which is by
itself a valid ledger.

## Speed
At 400 sites, 8.25 hours hold 526,000 signatures and 746 rounds. With four copies the audit used 69 s of CPU, of
which execution was 19 s. Everything but execution is independent by height, so it is split into ranges.

Execution can start only at a snapshot, and a validator keeps two. Keeping one per archive segment would let all
cores execute, for 1.4 MB each. It was not built, because one core already executes 1,580 times faster than real
time. By extrapolation, a long ledger of solves forced to 200 rounds would fall below 500.

Workers are forked, so that each inherits the scanned logs; with 31 copies each would otherwise scan them all again.
The copies' certificates are different quorums of the same votes, so a vote is verified once.

## Truncation
Requiring a reference would make one validator's data insufficient for an audit. So the copy's own traces are used
(manifest, snapshots, archive, a torn record, a missing certificate), any reference is used too, and a pass without
one says that later blocks may exist.

## What the tests found
Fuzzing files with valid checksums ended the audit with a traceback: the store trusts what passes its CRC, but the
audited validator chooses those bytes. The audit now reports them as damage.

The test of read access was written after noticing that a meter's key could subscribe to its site's requests. A
request's reference vector is the previous bid minus a share that the prices give, so the meter's operator could
follow every round.

## Statements
A validator could index readings by meter, but a range query would decode many blocks on its event loop. The client
instead reads headers in pages of 64 under one certificate, which it needs for the flags anyway, and finds each
interval's last reading from the block times. Registers are cumulative, so it reads every block only for an
estimated interval.

Both the audit's two snapshots and the statement's scan of all headers proved too slow at a real ledger's block rate, and
were replaced; see [soak.md](soak.md).

## Speed with the archive format of release 0.1.0

Signatures and certificates are checked on all cores (`--jobs`). Execution runs in parallel from the genesis and from
each snapshot, of which a validator archives one per 8,192 blocks (about 5 hours). A validator that was wiped has none
for the blocks that it fetched; one core executes those about 650 times faster than the time they cover.

A soak's day at 400 sites, with 1.04 million signatures, takes 23 s with `--jobs 8`: 3,700 times
faster than the time it covers. On 8 cores, a day with 31 validators and 7,800 blocks takes 56 s. On 12 cores, the soak's month takes 126 s.

A statement makes 6 to 12 reads per interval. From a copy, an hour takes 1.1 s and that month 28 s. Running validators
limit a client's share of their time, so it is several times slower from them.
