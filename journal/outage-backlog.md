# An outage's backlog

## Problem

With 400 separate agents and meters, 0.1.0 stayed halted after a split of 110 s had healed, until its validators were
restarted. A solve opened, and its first round never closed. The simulator had never shown this: its three sites had one
reading each under way, sent it to one relay, were never cut off, and its validators' work took no time.

`python -m tests.simulator.timing.outage` has the real clients on both sides of a split, and validators with one core that pay
for each message, signature, executed entry and pooled batch. With 31 validators and 400 sites it shows the halt after a split
of only 16 s. With 13 validators and 150 sites the old code recovered in 2.8 s, so a small case can only check the bounds.

The cause was a unit. A relay's window limited its *entries* to 256, but resent readings arrive one by one, so each became a
*batch*. All 31 relays reached their quota of 96 batches: 2,976 in every pool, three blocks' worth, and more that had been
reported and then evicted. Every step scanned the pool. Every new leader sent a request per batch to each reporter, and
each request copied the pool. Moving reported batches to the quota of fetched ones evicted others, which were fetched again.
And the reported batches came before the bids in a block.

## Options

Virtual seconds from the healing until all 400 sites hold a new row: one run each, with `--split-seconds 16 --reading-seconds 8`.

| Variant | Largest pool | New row | Leader changes |
| --- | --- | --- | --- |
| 0.1.0's rules | 2,976 or more | Round 1 still open after 30 s, when I stopped it | 52 |
| Only incremental reports, grouped fetches, pinning without eviction, and bids first | 3,389 | 3.3 | 2 |
| Only the new relay: a window of 16 batches and 66 entries, and 4 entries in a solve | 530 | 2.1 | 2 |
| **Both, and the clients' flights** (5a89712) | 551 | 2.4 | 5 |

Either half ends this halt. Both stay: the window makes the pool independent of the backlog, but faulty relays and resent bids
can still fill it, and then the other half is needed. The variants were made by mixing the files of 5a89712 and its parent.

Rejected on paper:

| Option | Why not |
| --- | --- |
| One unfinalized batch per relay | A reading would wait for two idle blocks, 4 s, which is longer than the clients' timeout. |
| Let a leader cap the backlog in a round's block | A censor would pad its blocks up to the cap. |
| Skip an entry that another relay's batch holds | A faulty relay could show that batch to the honest relays alone. |
| Skip a resent entry that an own batch holds | A rejoining validator must repeat its nonce if a snapshot skips that block. |
| Let the window grow with each full block | More state, and a block of 2,048 entries is already within the timeout. |

All `f + 1` relays of an entry get it at about the same time. In the order of arrival they would all spend their windows on the
same entries, so each breaks ties by another part of the digest.

## A meter's backlog

A client had one entry per signer under way, so a backlog drained at one reading per block. Sending many at once has a cost:
a faulty relay can commit only the last, the others become replays, and their energy is spread evenly over the span. Across an
interval's boundary that moves money. So a flight of up to 48 readings stops at each boundary. Nine minutes of readings at 1 Hz
now take 13 blocks instead of 540, and a meter that reports every minute needs one or two blocks per interval.

After a timeout only the oldest entry goes to more relays. With 10 validators, 80 meters at 1 Hz and a split of 20 s, the 1,600
readings took 33 s to save before; `tests/simulator/test_outage.py` now requires under 10 s.

## On separate machines

Seconds from the start of the healing until the last of 400 agents logs a new schedule. No process exited, and no site was held.

| Code | Splits of 2 minutes | Splits of 15 minutes |
| --- | --- | --- |
| 52d14ce with this change, whose agents still submit one reading at a time | 2.6, 1.8, 1.7 | 3.1, 3.9, 6.6 |
| 87076e8, whose agents submit their whole backlog | Not run | 3.9, 4.5 |

During the last two splits both districts ran on the same machines, and recovered at the same time. With 87076e8 four more
solves followed within 11 s of each healing.

## Still open

- Between solves the ledger takes at most about 1,000 entries a second, or half the number of sites if that is more, and one
  relay a 31st of that.
- A faulty relay that saves one reading of a flight every 3 s never causes a timeout.
- A leader that restarts just after many solves in a row can be replaced for proposing idle blocks too fast, because those
  solves have also emptied its followers' buckets.
