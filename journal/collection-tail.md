# The last sites of a round

**Problem.** With [a rough mix of sites](rough-sites.md), nearly every round awaited some site that would miss it, and took 110 to 140 ms instead of 60. At 40,000 sites, one site that answered just in time could add the window's
slack of half a second to every round. And a validator that lacked one site's bid [acknowledged nothing](slow-links.md) until its window ended.

**Cause.** The window is sized for the slowest honest relay, but any one site got all of it.

## What was chosen

| Rule | Where |
| --- | --- |
| The market names the *major* sites: those with 1/128 of a market's bounds, and the lagging ones that a round awaits. | `Solve.major_sites` |
| If only minor sites are missing, they get the rest of the window times their number over a relay's share, and at least 10 ms and an eighth of the time so far. | `collection.py` |
| A minor site that has missed two rounds in a row is not needed, until a bid of it comes within that least wait. | `collection.py` |
| A late bid waits for its relay's next batch, for 100 ms at most. | `relay.py` |

One minor site now adds at most 15 ms to a round whose other bids take 40 ms, at any size. It added 50 ms at 400 sites, and 530 ms at 40,000. These are computed by `tests/validator/test_collection.py`'s model, and were not run at 40,000 sites.

Real runs had 400 sites, 31 validators, an idle machine with 32 cores and 7.5 simulated minutes. Each row is one run of each version, and their schedules were not checked.

| Sites | Round, ms | CPU per round, ms | Rounds of all re-solves | Their time, s | Re-solve p50 / slowest, s |
| --- | --- | --- | --- | --- | --- |
| A tenth on 4G, seed 1, before | 117 | 109 | 140 | 16.5 | 2.4 / 5.4 |
| ... after | 98 | 90 | 177 | 17.5 | 2.7 / 3.8 |
| A tenth on 4G, seed 2, before | 117 | 104 | 123 | 14.8 | 2.2 / 3.2 |
| ... after | 92 | 94 | 144 | 13.1 | 2.0 / 3.4 |
| Healthy, seed 3, before | 60 (p50) | 81 | | | 0.89 / 2.07 |
| ... after | 62 (p50) | 85 | | | 0.95 / 2.08 |

**Wrong guess:** halving a round would halve a solve. Rounds are a fifth shorter, but there are a fifth more of them, so the gain with 4G sites is within the noise. The search and the certificate need those sites' answers, and so run at their pace whoever
a round awaits. The change stays for the sites whose answers do not matter or never come: silent ones, attackers, and those that answer just in time.

## Options

These ran in `benchmarks.slow_sites` with 400 sites, a tenth on 4G and 12 triggers. An oracle named the slow sites.

| Slow sites that no round awaits | Rounds | Re-solve p50 / slowest, s |
| --- | --- | --- |
| None | 341 | 2.10 / 3.5 |
| Those below 1/128 of a market's bounds | 382 | 1.76 / 3.2 |
| Those below 1/32 | 542 | 1.76 / 10.1, with 184 rounds |

- **A market rule instead of each validator's memory.** All validators would agree on it, but a ledger shows only whether a bid made its block. A site that answers just in time always does.
- **Running the whole window over the needed sites.** A relay could then deliver its bids just in time to the leader and just too late to the followers, whose shorter deadlines would blame an honest leader. So the deadlines that judge a leader are as before.

## Cost

A leader can close a round 10 ms after the other bids without a few minor sites, and followers no longer count that as a postponement. It could already do so to all sites of `f` relays. The bids count in the next block, and three more omissions are censorship.
