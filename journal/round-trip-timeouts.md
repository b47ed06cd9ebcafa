# Timeouts that follow the round trip

## Problem

An agent and a meter behind a link with a round trip of 1.4 s never connected, in two of two runs, while 1.0 s worked. Their status named the genesis and firewalls.
A connection attempt was cancelled after 1.3 s. Reading the other constants showed more of the kind:

| Fixed timeout | Round trips that it had to cover | Failed from |
| --- | --- | --- |
| A client without any connection swaps its validators, 3 s | 4 | 0.75 s, except for its default relay |
| A port probe, or a request for handovers, 3 s | 4 | 0.75 s |
| A first read, 5 s | 5 | 1.0 s |
| A connection attempt, 1.3 s | 1 | 1.3 s |
| An exchange of handovers, 1.5 s | 1 or more | 1.5 s |
| Unacknowledged data, 4 s | 2 to 4 after a loss | 1 to 2 s |
| A status, 2 s for each step | 1 | 2 s |

## Options for the first round trip

Nothing is measured before a connection opens.

- **A longer attempt.** The kernel's SYN retransmissions back off, so the end of an outage would be noticed later. That was the reason for 1.3 s.
- **Doubling the timeout after each failure,** as TCP does. Every long outage would end with the longest timeout, which has the same fault.
- **Overlapping attempts,** as in Happy Eyeballs (RFC 8305). One starts every 1.3 s, and the earlier ones stay open. This was built.

Its cost is that a single attempt on an address that drops packets fails after 3 s instead of 1.3 s, and holds up to three sockets meanwhile.

## The later round trips

Both ends take the shortest round trip of the handshake, capped at 3 s, so that a slow or hostile remote end extends a timeout only by a bounded time. The kernel's own estimate
was not used, because a proxy that terminates TCP hides the link from it. A client adds the shortest round trip of all its connections to its receipt timeouts.

A link above 3 s still does not connect. `no_quorum` then says how many validators timed out, and names that limit.
