# The work of a block

Plain use halted 0.4.0, because some blocks took longer than a vote allowed: [joins and exchanges](bugs/bug-changes-halt-ledger.md), [flags](bugs/bug-mass-flags-halt-ledger.md), and
[costly entries](bugs/bug-costly-entries-halt-ledger.md). A slow block now gets its votes, but it still delays every solve. So each stage has [a bound](../docs/architecture.md#what-bounds-a-block).
[The slowest blocks](../docs/performance.md#the-slowest-blocks) has today's times.

| At 4,000 sites | Before, by the finders | After |
| --- | --- | --- |
| A join | 600 ms | 33 ms, and three in a block |
| Meter exchanges | 27 ms each | 56 ms for 1,024 |
| Flagging 2,000 silent meters | 280 ms, and quadratic | Within the noise of the provisional run |
| A reading, per day of its span | 0.2 to 0.4 ms | 0.08 ms, and nothing for the days of a halt |

## Cases: a budget for the header, not for opening them

A budget in the provisional run would open 256 cases per interval, so 9,400 would take nine hours, and closures would keep payouts blocked as long. It would also need a rule for each of six sources of flags.
In bulk, opening all of them is cheap. So every case takes effect at once, and one queue in front of the header bounds what is published. The cost is that a reader's view can be some blocks behind.

## Two weights

The pools of all validators must agree on a batch's weight, and it must fit the smallest quota, so at first it followed from the type alone. A service record took 1 ms at 400 sites and 25 to 70 ms at 40,000, and a
reading's cost depends on the state. Those counted in the relay's window, which is local, and bounds the blocks of honest relays only. The cost that grows with the sites [now binds a leader too](bugs/bug-dishonest-leader-fills-costly-block.md).

Discarding entries beyond a budget in the filter would bind a dishonest leader too. It was rejected without a trial, since a discarded reading becomes a replay once a later one is saved.

Idle blocks are 2 s apart, so a weight also limits the throughput. At 4,000 sites on four validators, a first estimate of 6.5 ms let a round hold only 8 service records, and 160 outlasted a solve without bids. With the measured 4 ms it holds 12. A burst of 1,600 still takes longer than a solve.

## Wrong guesses

- Faster arithmetic and a weight seemed enough for long gaps. But only 124 readings after 28 days then fitted a block at 4,000 sites, which is over a minute for all. The intervals of a halt have no rows, so they are now one part.
- The testers' list seemed complete. Reading each stage found [retired meters](bugs/bug-retired-meters-slow-block.md), blocked payouts, gap findings and a table copy per departed site.

## What is not bounded well

- **Pages.** A block repacks one page for each interval that its readings touch: 1.2 ms at 4,000 sites, and 6.7 ms at 40,000. A weight per page would cut a dispersed backlog from 40,000 readings a block to about 130, so that it
  would never drain. The remedy is a buffer of unmerged readings in the state, which every reader of pages must know. It was not built.
- **The roster document** has all changes since the founding, and each block with a change publishes it whole. With all 42,000 meters exchanged, such a block takes about a second.
- **Capped prices** in a header grow with the congested feeders, and have no limit of their own.
