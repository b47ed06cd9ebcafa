# Catching up while solves never pause

A restart, a laggard and a wiped validator all depended on idle time, which [nothing guaranteed](bugs/bug-restart-replays-all-solves.md). On slow links a [laggard also slowed the rounds](bugs/bug-catch-up-slower-than-ledger.md).
The figures are from a ledger of 400 sites with solves of 200 rounds, on one core.

## The size of a page

| Three rounds, late in a solve | kB |
| --- | --- |
| As stored | 1,066 |
| zstd | 736 |
| Differences within the page, with a bit for each byte | 421 |
| The same, with the parent block, which the receiver holds | 234 |
| The same, with the mask's zeros removed too (chosen) | 137 |

The first guess was that the changed bytes dominate. The mask did, with 131 kB. Early in a solve, a page has about 260 kB.
zstd over the differences was ruled out, since one site's entry would then affect the size of another's. The live stream's codec keeps 4 MB of history per connection, which neither holds a large district's round nor survives a change of the peer.

## The rate

Requesting the next page during the execution would have gained the execution's share of a cycle. That fell from 36 to 7 ms a block once it trusted the signed outcome on signatures, so requests stayed serial.
Instead the page grows with the ledger's gain per cycle. That also covers a peer that answers late, which one more request in flight does not. Its limit is four of the largest blocks, or about nine full rounds.
A first version doubled the last page's duration for the timeout, so one slow peer could raise it without end and stay the source.

With a checkpoint due after 65,536 entries, only every second solve of 100 rounds had one, and a validator that had missed 160 blocks fetched them all, in 17 s at 20 Mbit/s. It is now due after 16,384.

A checkpoint within a solve would bound the replay and the catch-up by less than one solve. It needs a canonical encoding of the solve's state, and would put a checkpoint's time into a round, so it was not built.

## The log

The unsealed log holds up to about 1,750 blocks, which is 6 GB of full rounds at 4,000 sites, and a restart read all of it. Smaller archive segments would have differed between old and new data directories, which exchange them.
So a restart now skips the large bodies, except in the last two log segments. Damage to one shows when its block is executed, served or sealed, as it does in a running validator.

## Measured

Each row is one run of `benchmarks.catch_up` with two minutes of downtime, on a machine with other load. All processes share the cores, so the rounds also slow down because more validators run again.

| Sites | Validators (down) | Cores | Fault | All vote after | History after | A round before, while catching up, and during the backfill |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 10 (3) | 8 | Crash | 5.6 s | 96 s | 74, 113 and 87 ms |
| 400 | 10 (3) | 8 | Wipe; solves of 60 rounds paused twice | 5.2 s | 83 s | 156, 264 and 171 ms |
| 4,000 | 4 (1) | 4 | Crash | 4.1 s | 68 s | 753, 799 and 829 ms |

At 400 sites and 20 Mbit/s, the solve of 200 rounds in which a validator caught up took 43 s, as it did while that one stayed down. A validator that restored the quorum 120 blocks behind let the ledger resume after 4.3 s.

## At full size

Ten of 31 validators, the leader among them, were down for two minutes after two minutes of solves. Each row is one run of `python -m benchmarks.catch_up --seed 9151` at 10316f10, with all processes on an idle machine of 32 AMD EPYC cores without AVX-512 IFMA.
Every run exited 0: the solves did not pause until all voted, and all were published. This benchmark compares the replicas, but checks no schedule against a central solve.

| Sites and options | Blocks missed | All vote after | Target | History after | A round while they were down, while catching up, and during the backfill |
| --- | --- | --- | --- | --- | --- |
| 400 | 1,177 | 3.9 s | 10 s: met | 121 s | 102, 149 and 114 ms |
| 400, `--mode wipe` | 1,207 | 4.8 s | 10 s: met | 171 s | 99, 145 and 108 ms |
| 4,000, `--sites 4000 --min-rounds 40 --max-voting-s 20` | 167 | 9.4 s | 20 s: met | 125 s | 729, 857 and 716 ms |

- The target that a catch-up slows the rounds by at most a tenth was missed: they took 46%, 46% and 18% longer until all voted. Ten processes start on the shared cores in those seconds, and these runs do not separate that from the cost of serving them. During the backfill the changes were +12%, +9% and -2%.
- The last solve ended about 90 to 110 s after the return, so every backfill finished on an idle ledger. Its time under uninterrupted load needs a larger `--observation-s`, and was not measured.
- Longer runs before the fault, a wipe at 4,000 sites and 40,000 sites were not measured.
