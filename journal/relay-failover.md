# Relay failover

## Problem

A site sends its bids through one relay, because each further relay adds a copy of the bid to every validator's
work. Up to 10 relays may collude to withhold requests, drop bids or delay either. The site must be heard within
about a second. It cannot tell a slow relay from its own slow link or an overloaded host, and duplicates make an
overload worse.

## Options

The figures come from the model in `tests/client/test_relay_monitor.py`: one site, 500 rounds of 40 ms, and the real
`RelayMonitor`. They are counts, not timings of real validators. A broadcast sends one bid to all 11 validators.

| After a withheld request or a lost bid | Longest unheard run: 1 hanging / 10 hanging / 10 dropping | Broadcasts: 1 hanging / site never heard |
| --- | --- | --- |
| Change relay | 3 / 30 / 40 rounds | 0 / 0 |
| Change relay and broadcast | 3 / 3 / 4 | 1 / 124 |
| **Change relay; broadcast on a repeat, with backoff** | 3 / 6 / 8 | 0 / 8 |

Changing relay alone takes 1.6 s against ten droppers. Always broadcasting makes the commonest fault, one paused
validator, cost duplicates, and never stops when no relay is to blame. With the chosen rule, a site reaches its
honest relay by round 49 at worst, and is heard in between.

Ten relays that delay each bid by a round are passed by round 41, with no broadcast. A site whose own solver is
slow never changes relay. One behind a slow link changes relay every fourth round, for two small messages each time
and no duplicates; that is the cost of not being able to tell it from a delaying relay.

## Rejected without building

- **Take the validator that delivers first, or that returns a receipt, as the new relay.** Any validator sees the
  block, so a Byzantine standby wins both races. Verdicts use only `last_heard_round`, which the ledger signs, and
  the next relay is the one that failed least recently.
- **A timer on each bid.** A leader change stalls every site at once, and 400 sites would send 4,400 bids to the
  new leader. The rules count rounds, so a stalled ledger triggers nothing. The cost is that detection takes three
  rounds however long they are.
- **Count a bid's age from its own round.** A host with a backlog answers old rounds, so its bids would look lost.
  The count starts at the first request that arrives after the bid was sent.
- **Blame only rounds whose request the site saw.** A relay that delivers each request just before the next one
  would look like the site's own backlog.
- **Demote every validator that disconnects.** After a restart of all validators, the sites would gather on those
  that stopped first. Only the relay is demoted, and the order is restored when no connection is left.

## Returning to the default relay

At first a site kept whichever relay it had last moved to. In a campaign that failed ten validators at a time, in
rotation, sites gathered on those that had not failed lately: 69% used the next ten victims, and some relays carried 40
sites. With more than half of the sites behind paused relays the collection window never started, and two rounds took 2 s
each. An adaptive maximum for the window would have hidden that, but validators would disagree on it after a restart.

A site now returns when its default relay next delivers a schedule. A Byzantine relay can use that to win the site back,
so the wait doubles with each failure in a solve, up to 255 solves.
