# The energy hub, tried as a new user would

A model made this trial, with no real hardware. It installed a wheel with its extras into a new environment, and used only the manual until it had a bug to fix.
No code of its own ran in the deployment. Its scripts only injected faults, converted register dumps into a simulator's config, and decoded what the devices received.

**The hub goes live without code, and survived lost links and restarts of devices, chargers, agents, meter services and the quorum.** It took three fixes, and the affected parts were then repeated from a new wheel.

## Two hubs

No independent program that was at hand has a site's physics. So one hub tested the protocols against others' programs, and one the closed loop on `simulate-equipment`. Each ran for 25 minutes, and again for about 5.

| Part | Independent hub | Tutorial's hub |
| --- | --- | --- |
| Meters, furnace, freezer | pymodbus 3.17's simulator by register maps; the freezer by RTU on a pseudo-terminal | The simulator, read again with mbpoll |
| Solar inverter, engine | Register dumps of a FIMER PVS and of DERSec's emulator (nielsbasjes/modbus-schema), in that simulator | The simulator |
| Battery | otfabric/sunspec-interop's server, encoded by pysunspec2 1.3.7 | The simulator |
| Chargers | Solidstudio's virtual charge point, with two connectors, amperes and TLS | The same, with a script that put its limits on the meter |
| Inputs | An ENTSO-E document from JaccoR/hass-entso-e with new dates; irradiance through mosquitto | The tutorial's files |

socat logged the independent hub's Modbus frames. The chargers' admin port was patched to bind to loopback. cB-Sigma/sunspec-sim has physics, but its Go modules were not available.

## Effort

The installation took 61 s and 824 MB. From there to the first schedule, the tutorial runs 39 `gridquorum` commands in loops, apart from the simulators and probes, in 41 s and 34 s on four shared cores. Only ports were changed. Human time was not measured.

## Results

| Promise | Observed |
| --- | --- |
| Set-points | Each device received its timeout and then its set-point every 19 s, with the expected scale and sign |
| Revert | The battery was idle 45 s after its agent's `SIGKILL`, and a correction started the engine 11 s later |
| Lost device | A problem within 5 s, and an outage after 5 minutes; writes resumed after its return |
| Ignored set-point | A problem after 1 minute, and an outage after 5 |
| Load step | Corrected in 8 s; in 19 s at a first try, when the solve took over 200 rounds |
| Three validators killed, two paused, or solves failing | The site was back at its row 3 to 10 s after a step, by its battery or its fleet |
| Fallback limit | 40 kW held through a step of 150 kW |
| All validators, the broker and the meters' link lost | A new schedule 7 s after the validators' restart |
| Depot's agent killed | Reconnecting chargers kept their transactions, and got profiles again. Restarted ones lost them cleanly. |
| Local meter with the wrong sign | Corrected after 17 polls; [since fixed](bugs/bug-local-meter-wrong-sign.md) |
| Bill of an interval with most of these faults | 470 kW of 480 kW on average, at the congestion price only. Statements recomputed without a difference, and the audit passed. |
| Escape codes, newlines and HTML from a device or an id tag | Quoted in `probe` and in the log |
| 22 edits of configs | 17 were refused or failed `probe`, with the key or register named. Five are valid configs, such as a set-point register too small for its device, or an adder per MWh. |

## Fixed

1. **An agent that restarted in a corrected interval forgot the deviation that the correction had allowed for.** During a halt it then aimed at -37 kW instead of 113 kW, and drained its battery. With a deviation of the other sign it would have passed its row. The state now stores that value.
2. **Validators with a loopback card listened on every address.** They now listen only there. Other cards keep every address, since a router may forward theirs.
3. **The dashboard called the congestion price the price of electricity**, promised cuts that a shared limit never makes, and did not show the limit.

## Left as it is, and now in the manual

- Corrections count on a device that ignores its set-point until its outage. They raised such a battery's relief from 70 to 250 kW while the flow stayed at 541 kW, when the other devices had little left. It was [fixed later](bugs/bug-corrections-count-on-ignoring-device.md).
- A meter that began 2:40 into an interval gave a first load forecast of 296 kW for 360 kW. A bill counts as measured with a reading within 3 minutes of each boundary. Skipping every first bill would delay all new sites by a quarter-hour. It is a [known issue](bugs/bug-first-load-forecast-low.md).
- Three dumps of an SMA Sunny Boy have no revert timer, and one of a SolarEdge no control model, so the agent refuses to control them.

## Not tested

Physical devices, an independent device's own revert timer, a charger that enforces its profile, a SunSpec meter model or a P1 port of another program, Home Assistant, systemd, mobile links, and a day's final bills.
