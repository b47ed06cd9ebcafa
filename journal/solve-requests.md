# Requests for a solve are deferred, not refused

## Problem

A site could ask for six solves at once, and then for one in two hours. The ledger rejected any other request, and the agent
did not repeat it. Runs on real processes showed three consequences.

- Eight link outages of 8 s used up a site's allowance, because it asks for a solve after each one that it misses. It then stayed held, and shed 60 kW.
- A grid limit of 0 kW for the next interval was not planned.
- Four of seven arriving trucks lost an interval of charging.

The allowance has one purpose: a hostile site must not keep the district solving. That needs a bound on the *time* spent in
solves, and no refusal.

## Options

| Option | Why not |
| --- | --- |
| A larger allowance | Some honest depot still exceeds it, and the request is still lost. |
| The agent repeats a rejected request | It waits up to two hours, so the next roll always comes first. |
| One request for each site every 45 s | A site that prolongs each solve to 45 s keeps one open all the time, and so do many sites with quick solves. |
| A return is always free | A site can miss every solve on purpose, and ask for the next. |
| Defer to a pause after the last solve (chosen) | A request beyond the allowance waits up to 45 s. |

## Decision

The allowance only decides whether a solve opens at once. Any other request sets one flag for the whole district, and is due
45 s after the end of the last solve. In a quiet district that time has passed, so nothing waits. Corrections do not restart the pause,
or a congested hour would starve the request. The pause ends 15 s before the quarter-hour, since a later plan would lose an interval.

A request costs nothing if a solve is already due. Returns have a bucket of their own, so they never delay a later change.
A limit must not wait 45 s, but its holder could be hostile too. It waits as long as the last solve took, and at most 10 s.

The agent had two more ways to drop a need. It asked at most three times in an interval while it was held, and now doubles its
spacing instead. It also took a correction for the solve that a change needed, although a correction may plan only one interval.

## Results

The attackers send a request in every block, and half of those are urgent. The table has the share of their second interval in which a solve is open
(`test_flood_of_requests_leaves_the_district_idle` in `tests/market/test_request_allowance.py`).

| Attackers | Solves | Open |
| --- | --- | --- |
| One site | Rounds of 50 ms | 0.3% |
| One site that never bids | Rounds of 250 ms | 11% |
| Three sites | Forced to last 40 s | 50% |
| The grid connection | Rounds of 2 s | 51% |
| The grid connection | Forced to last 40 s | 81% |

## Cost

A hostile site now gets about 20 solves in an interval, where it got one in two hours. A meter can already trigger as many.
A violator whose stock agent keeps asking pays the fee for more schedules: 93.75 instead of 62.50 in the scenario of equivocation.

## Requests during a solve

A request that met an open solve waited for that one and then for its own, and a grid connection beyond its allowance up to 10 s more. The open solve now revises that site, whose agent reads its inputs anew, so neither the request nor the agent had to change.

- **The limit is per sender.** With two withdrawals per solve, one liar used up those of an honest plant.
- **Routine requests share two revisions.** A weather feed reaches hundreds of sites within seconds. With only a limit per site, they could have kept a drift solve open until its search deadline, while the next solve serves them all at once.
- **A limit beyond its allowance is taken in too,** since that opens no solve. Between solves it still waits as long as the last one took, or a hostile holder could keep one open all the time.
- **A timeout defers the solve's requests again.** An agent forgets its need with its first bid, so the request was lost until the next roll. Opening the next solve at once would let a site that causes timeouts leave no idle time.
