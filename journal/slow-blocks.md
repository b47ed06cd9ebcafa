# Blocks of any execution time

## Problem
Six kinds of valid work made a block [too old for a vote](bugs/bug-slow-block-halts-ledger.md). Bounding a block's work only moves that threshold, since machines differ. So consensus must pass any block, and still let no leader set an old time or the pace.

## When a proposal's age counts
Only the last option was built.

| Option | Fails on |
| --- | --- |
| At the vote, with a larger limit | Any slower block. A leader may also backdate every block by that limit. |
| At the proposal's arrival | Between solves no timeout runs. A leader sends a proposal, withholds one of its batches for a quarter-hour, and gets a vote for that old time. So can the leader of a later term, by sending early. |
| At the vote, less all own executions since the block's time | A leader backdates each block by its parent's execution. |
| At the start of its execution | With workers, a proposal waits behind an abandoned block, so a slow validator stays one execution behind. |
| When the follower is in the view, and holds the batches and the parent's certificate | Nothing found: the leader controls nothing after that. |

Without workers, a proposal waits unread while its prediction executes, so that time is deducted too.

## How long a follower waits
| Option | Fails on |
| --- | --- |
| The existing estimates of work | They are capped, because a pause of the process counts as work and [once halted the ledger for 45 s](bugs/bug-pause-inflates-timeout.md). |
| Double the wait with each term that fails | Ten faulty leaders in a row multiply it by 1,024. |
| Twice the own execution, after its end; beyond 5 s only if an earlier execution was slow too | Chosen. A pause does not recur with the next proposal, but work does. The factor doubles with the other timeouts, after `f + 1` failed leaders. |

A padded block counts only with its usual share, as before, so padding does not raise the wait.

## Wrong guess
With both rules, slow rounds still took two executions each. Followers predicted the next block with the time that the leader had announced before the slow one, which the leader had long given up. They now skip a prediction whose time is over 2 s old.

## Limits
- Without workers an execution blocks the event loop, so systemd's watchdog ends a validator whose block takes over 60 s.
- A leader without workers answers no request for a batch while it executes, and a follower that waits for one times out after 4.8 s at most. A faulty relay that withheld batches and complained about every leader cost four terms in the simulator, but did not halt it.
- The wait grows to 32 times the own execution. A validator that is slower than that, relative to `f + 1` others, counts as faulty.
