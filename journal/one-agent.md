# One agent for real and simulated sites

## Problem

The simulation ran the bidding core, but not the controller that makes set-points, and its buildings drew their rows.
So three wrong answers reached real sites unseen. A battery that reported empty kept its discharge for 28 minutes. A
restart then turned "discharge 100 kW" into "charge 91 kW". One sensor value of 85 °C planned 7,200 kWh instead of 1,000.
The physics also needed two planners of its own, to guess what a failed device or an attacker would really draw, and the
in-process district had a second copy of the site faults.

## Where to cut

| Option | Verdict |
| --- | --- |
| Run the whole live site, with its files and JSON, per simulated site | Not built. It syncs a file at each change and formats 96 set-points per device, for thousands of sites in a process. |
| Share the controller, and leave parsing and storage to the live site | Chosen. The controller has one `on_change` callback: a live site stores its record there, and a simulation marks the building's draw as stale. |
| Separate processes with the real HTTP interface | Also built, as `trial`, since only that covers the files, gateways and clock. |

In process, 100 sites over 7 solves took 3.83, 3.54 and 3.89 CPU seconds before 5c3d1bc, and 3.83, 4.11 and 3.86 with it,
on a busy machine. Memory rose from 128 to 131 MB. The cost stays small because a plan that was made from the projected
state is known to be feasible, so its 96 intervals are converted to a draw with array operations and no limits.

Simulated sensors report only outages. A simulated device follows the planner's own model, so a measured charge would
tell the agent nothing.

## When a schedule binds

The live agent read the confirming header over a new TLS connection after 0.25 s. That is a third of the 0.8 s target,
and too many handshakes for simulated sites, which guessed the interval instead. Adopting at once and undoing it after
a halt would need a second set of set-points. The validators now push the confirming header, which is one more update
per site in a solve of tens of rounds.

## Limits on set-points

| Option | Verdict |
| --- | --- |
| After a measurement, plan again towards the row | Not built; it is what the restart did. The nearest plan pays any cost to keep the row, so it reverses other devices. |
| Overwrite the plan with the limited values | Not built. One false "empty" would cancel the interval's discharge for good. |
| Keep the plan, and limit it when it is read | Chosen. A set-point is a function of the plan and the last measurement, and both are stored, so a restart cannot change it. |

The old controller moved a measurement back to the start of its interval, along the planned change. That is wrong exactly
when the plan is impossible. The timeline now keeps the point in the interval at which a state was measured.

## When to ask for a solve

"When the row is unreachable" was the first rule, and it misses the spike: after a planned 85 °C, full power for a day is
reachable, only wasteful. A threshold in kWh fails for zones, where 0.1 K of noise is 100 kWh in a cold store. A threshold
on the state alone misses a large store, whose 5% is two intervals of discharge. So there are two tests: the state against
the plan, and the cut in the next two set-points. Both count from the last solve. Otherwise a store that stays empty would
ask at every measurement, and use up the allowance that an outage needs.

## Meters that depend on every building

In a trial, a check meter and the grid connection's meter need the power of buildings on other machines. Reading the
rows from the ledger would miss outages and sites that are cut off. Waiting for every share would silence those meters
when one machine is down. Each share therefore sends a day of its set-points' draw to one share, which keeps the last it
got. That is exact in a split without a quorum. It is wrong while that share alone is cut off from a working ledger.

## The agent's other hangs and floods

- 1,000 unfinished requests with 1 MB of headers each took an agent to 2,125 MB. With 128 anonymous connections and 48
  headers, the worst case took it from 128 to 220 MB, and a request with the token was answered after 1.2 s. Refusing new
  connections at the limit would have let a flood lock the token out, so the oldest is evicted. The event loop's server
  does not show a connection before its TLS handshake ends, so the service accepts its sockets itself.
- An optimizer runs on a thread, not in a process, since its step function is a closure over its own state. Native code
  that hangs while it holds the interpreter lock still blocks the agent, and only the systemd watchdog ends that.
- MQTT 3.1.1 clears the retain flag of a message that is delivered as it is published. Version 5 can keep it, but then a
  new forecast looks like a repeated one. So only the override's subscription asks for the flag.
