# Relay processes, and a restarted validator's clients

## Problem
At 40,000 sites a validator holds 14,200 client connections, and relays the bids of 1,290 sites. In the city's trace that phase took 92 ms of its event loop's 487 a round ([where-the-time-goes.md](where-the-time-goes.md)).
After a restart its clients needed three minutes to return, against a target of 30 s: a handshake cost the loop 1.3 ms, so they spread their redials over 180 s.

## Options
| Design | Verdict |
| --- | --- |
| Sessions, throttles and updates in the processes, with each request document in shared memory | Not built. They need the roster, the votes' tags and the store, so each process would be a second reader of the state. The CPU throttle must stay where the CPU is spent. |
| All processes accept on one port, and also terminate the peers' TLS | Not built. A dead process would cut off peers, and a round's 14 MB would take another hop. |
| Any process takes any client, and the validator keeps each key's byte and frame budgets | Not built. It needs a second implementation of the budgets and of the limit of eight connections. |
| **The validator accepts, and passes the socket to the process of the key's shard** | Chosen. The process runs the existing `Listener`, and `ClientLinks` cannot tell the two kinds of connection apart. |

The shard is in the TLS server name, since a TLS session cannot move once it has begun. That shows an eavesdropper 3.6 bits of the key. A window of 32 kB per connection serves both for a deferred frame and for a validator that is busy.

## Gain in a round
`benchmarks.timeline run --sites 5000 --validators 4 --solves 3 --seed 77` on 32 idle vCPUs, so that each validator relays as many sites as in the city. 726b4d41 alternated with itself at `MAX_RELAY_PROCESS_COUNT = 0`.
The host was busy in the first pair. One schedule of each run passed the dual bound.

| Three runs each | Without | Four processes |
| --- | --- | --- |
| Round, mean ms | 184, 158, 145 | 168, 132, 129 |
| The event loop's CPU time a round, ms | 91, 78, 70 | 70, 54, 53 |
| ... until its sites' bids are relayed, with sending | 57, 54, 47 | 27, 22, 23 |
| Until the last site holds its row, ms | 153, 140, 125 | 92, 69, 171 |
| A validator's peak memory with its processes, MB | 521 to 531 | 770 to 778 |

**They lose without idle cores.** With one validator of 2,000 sites, its worker thread and two relay processes on two cores, a round took 623, 622 and 611 ms against 554, 560 and 592, although the loop's share fell from 364 to 303.
So their number follows that of the workers, which is one less than the cores. That configuration would get one process, and was not timed.

## A restart
`benchmarks.reconnection` on four cores of a busy machine, which also ran the 14,193 clients. Their two processes were saturated. The ledger has one block, so nothing had to catch up.

| Seconds from the restart | Ready | Half are served | All are |
| --- | --- | --- | --- |
| Windows of 16 s, no relay process (one run) | 9.8 | 50 | 210 |
| Three processes; the window grows fourfold after two failed handshakes | 8.2, 7.7, 8.6 | 14, 14, 14 | 26, 30, 29 |
| The same with a cap for each kind of connection, later, when the machine was busier | 9.2, 8.3, 9.3, 8.8 | 16, 15, 16, 15 | 72, 59, 42, 67 |
| The port opens once the processes run, and they give handshakes 80% of their time (not kept) | 10.9, 10.6 | 21, 20 | 38, 41 |
| **80% of their time, and the window only doubles** | 8.7, 8.7, 9.8 | 16, 19, 17 | 34, 37, 36 |

A closed port costs a validator nothing, so the short window applies until handshakes begin and fail. It then grows to the old one, which one core can bear.

## The simulation's start
Each agent built a `Members` of the whole district for one parameter: 148 ms at 40,000 sites, or 46 s for a host of 313 sites, which now starts in 0.6 s. A host also counted all its connecting sites before it started each.
What remains is linear, and mostly the launcher's: 10 s for the keys and cards, 16 s for 128 hosts' setups with a genesis of 10 MB in each, and 9 s for key files and meters.

## Wrong guesses
- I took the failed handshakes for clients that waited while the relay processes started. They went on after that was ruled out. They were closed after 2 to 4 s, which fits the eviction of the 2,049th unauthenticated connection while the saturated clients were slow. I did not confirm that on an idle machine.
- A sampling profiler put 16% of the loop in `time.thread_time`. The call takes 0.6 us, but is where the kernel preempts a thread.

## What stands in the way
- **The 30 s are missed here, and a real restart is longer.** The floor is the time to be ready plus the window of 16 s. Two thirds of the 6 s before the port opens derive each site's MAC key on one thread. A real ledger adds its snapshot and its catching up.
- **The window cannot shrink much.** Each connection still costs the loop about 0.4 ms, for the accept, the admission and the first update. While a validator catches up, its clients answer as witnesses at that cost in every window. Accepting in the relay processes would remove part of it.
- **Relaying still costs the loop 22 ms a round**, for decoding, the throttle, the queue and each site's request with its Merkle path.
