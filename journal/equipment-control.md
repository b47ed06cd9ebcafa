# Controlling equipment, and keeping a limit without the ledger

A trial needed 172 lines of glue without any set-point output, and with two of four validators paused its import stayed at 548 kW against 300 kW, beside 220 kW of idle flexibility.
Unless an option has numbers, it was rejected by reasoning and not built.

## Writes

A user's map and SunSpec discovery both produce a `SetPointMap`, which one writer executes from the one poller. The timeout is written and read back first, since SunSpec's revert timers are optional and 0 means "never".

| Option | Verdict |
| --- | --- |
| Release the devices when the agent stops | It does nothing after a crash, and makes each restart a step. The timeout alone covers both. |
| Write a solar set-point as planned | The plan equals the forecast, so it would curtail every sunnier hour. An uncurtailed plan is written as the rating. |
| Write 0 to a device that is planned as out of service | A freezer with a wrong register scale would be switched off. The agent stops writing instead. |
| End an outage once the device follows again | It has no set-point then, so it would return every six minutes. One that answers is retried hourly. |
| Check a power that arrives as `state` too | A thermostat's cycles would take a working device out of service. Its sender has `in_service`. |
| Take a store's power from model 103 | On a hybrid inverter that includes the solar output. |
| Set `ChaGriSet` in model 124 | evcc removed that write for Fronius inverters (its pull request 18386). It stays the installer's setting. |

Python 3.11's `wait_for`, which pymodbus uses, drops a cancellation that arrives with a response. A test hung on that, and a meter's service could likewise have ignored SIGTERM. The poller now checks `Task.cancelling`.

## The limit

| Option | Verdict |
| --- | --- |
| A trim inside the Modbus gateway | The planner would not see it: a store's state would drift, a correction would count on used flexibility, and MQTT equipment would not follow. |
| A solve of the site's problem at each step | Optimal in cost, but it needs prices that a halt does not give, and can fail. |
| A stateless allocation from the estimated uncontrolled load | It oscillates with an upper limit: a limit that reaches the plan is lifted, and the real sun exceeds it again. |
| An adjustment beside overrides and hard limits, changed by increments in a fixed order | Chosen. States, restarts and all gateways follow from the existing segments. |

In a corrected interval, the row's remaining power is that of the set-points alone. Holding the meter to it would compensate the corrected load step a second time, so the deviation at the correction's adoption is added.
A meter's sign is learned from its energy registers, since the wrong one would be positive feedback.

The first reaction waits for the agent's monitor, which asks one random validator every 2.5 to 5 s: 7 to 22 s in twelve runs with four validators. Later steps take two polls, about 2 s.
Polling 64 devices took 7% and 14% of a core in two runs, and 4 devices 1%.

## Counters

My first plan stored a count of overflows in a file of its own, which a crash could put out of step with the chain. Signing the continued value makes the last reading that state.
An overflow counts only if the card's rating allows the step, so a reset stays a fall. [A lost directory](bugs/bug-overflow-count-lost.md) still loses the count.

A card's `serial` is free text, and need not be what a device reports. So the first reported serial number is pinned instead.

## Checks against other programs

No real device was used, and Home Assistant was not run.

| Source | Result |
| --- | --- |
| SunSpec's model definitions in pysunspec2 1.3.7 | All 57 points have the intended name, type and scale factor at their offsets. |
| pysunspec2's client on the simulator | It scans all four kinds of unit, reads the values that the driver wrote, and controls the battery by `WSet`. |
| Its device file `device_1547.json` | The driver refuses to control it, rightly: that file has no revert timers. |
| mbpoll 1.4.11 on the simulator | It reads, sets a power limit, and gets exception 2 for a read-only register. |
| evcc's issues 10912 and 18386, and its pull request 33041 | A negative `OutWRte` forces charging, and the write must be repeated within the revert time. A negative `InWRte`, and the sign of `WSet`, are assumed by symmetry and from model 701. |
