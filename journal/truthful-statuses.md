# Statuses that outlast their event, and limits of the broker

## Problem

A status said `healthy` with an expired certificate, a dead MQTT thread, a rejected solve request and a correction that had failed by 176 kW.
Each problem was derived from the present state, or only logged, so an event that the next block replaced was never seen.

## Failed corrections

`solve_failed` describes the latest solve, and a validator looked for it only while no solve was open. A drift solve follows a failed correction within a second.

| Option | Result |
| --- | --- |
| Read the end of a solve in the agent | Rejected. A site gets no header for most blocks, and meters and validators would stay silent. |
| Keep `solve_failed` until the interval ends | Rejected. It would claim that no schedule was published, and a failure in the last seconds would fall between two polls of an agent. |
| A validator reads each new header once, and reports the failure for 15 minutes | Chosen. It needs no ledger state, survives a restart, and reaches clients through the usual f + 1 reports. |

My first rule left out retried corrections, since the manual said that the next correction fails. A live district with 3,000 kW behind a 2,000 kW limit disproved it:
the retry was published with partial relief, no further correction came in 120 s, and every status stayed healthy. A retried correction now counts if its own interval was infeasible.
It also counts if only the guard of 0.25% below the limit was out of reach, which errs on the side of a report.

## Certificates

Loading the renewed files into the running context is the shortest fix, but OpenSSL keeps one certificate per key type, so a change from RSA to ECDSA would leave the expired one in service.
An SNI callback can swap the context, but runs on input from anonymous clients. The server accepts its sockets itself, so it asks for the current context for each one.
A fixed warning time of 14 days would always fire for certificates that live six days, so the warning begins at a fifth of the lifetime.

## MQTT

paho cannot change its limit of unacknowledged publications once it is connected, and it resends old ones before the application has seen the CONNACK.
An outbox therefore keeps the window itself, and the client's own queue is dropped at each connection. It also replaces a queued retained value with a newer one, so a slow broker causes no backlog.

| Case | Before | After |
| --- | --- | --- |
| Receive Maximum 10, 12 devices, 15 s | 15 disconnections, no set-points | No disconnection, all set-points |
| Maximum Packet Size 10,240, set-points of 12.7 kB | A reconnection every second, no set-points | Connected, with the earliest set-points and a warning |

Splitting a list over several topics would keep all of it, but subscribers would need a second format. A list is in order of time and is republished every interval, so its beginning suffices.
Mosquitto's `message_size_limit` is not announced, and its refusal has a reason code on which paho closes the connection. With announced limits alone the agent still reconnected every second,
so the outbox halves the size after two consecutive connections have ended on a large packet. With MQTT 3.1.1 that broker drops the packet silently, which no client can see.

## A stopped simulation

A launcher that is killed writes nothing, so a marker written on SIGTERM would miss SIGKILL and crashes. It holds a lock instead, which the gateway probes while no validator answers.
