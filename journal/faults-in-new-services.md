# Faults in relay processes, replicas, deltas and idle links

These four were new, and only their authors had tested them. They were run here on real processes on loopback, with two sites and four validators unless stated, on four shared cores. Each figure is from one run.
Relay processes were forced on, two for each validator, by making `choose_worker_count` return 2.

## Bugs

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| A paused relay process was never replaced on a quiet validator, so its shards stayed locked out | Only a full send buffer counted as a stall | Its traffic report is a heartbeat, with a timeout of 10 s. Checks are counted, so a pause of the validator kills none. | `network/test_relay_processes.py` |
| `ReplicaReader` accepted a block that a recovery had discarded, and a replica with a revoked key | A first read at a given height asked no validator, and used the auditors of the genesis | It reads the latest header before it connects. So it no longer reads from a replica while all validators are down. | `replica/test_live_replica.py` |
| A restarted replica with discarded blocks went on serving them | Only headers that the process had seen were compared with a recovery | It exits 1, and names the remedy | The same |
| A new replica logged a damaged manifest | It opened its empty directory as a lost disk | It creates the store | The same |
| An agent without its deltas silently started from `devices.json`, here from height 69 instead of 226, and so would lack the later overrides | A damaged slot looked like one of an earlier base | A slot's checksum is independent of the base, and both slots always exist | `site/test_delta_files.py` |

Damage to only the later slot still lost one write silently, since it looked like a torn write ([fixed since](bugs/bug-damaged-delta-returns-previous-save.md)).

## What held

| Fault | Result |
| --- | --- |
| 48 deployment tests with relay processes, with witnesses after a rollback, quotas, receipts and successors | All passed |
| All relay processes killed 0.1 s after a new forecast | A schedule after 2.1 s |
| One validator's relay processes paused, for each validator | A schedule after 0.7 to 5.4 s |
| A validator killed, stopped, or paused for 14 s | No orphan, and it got its port again. The pause replaced no relay process. |
| 800 connections that name a shard, send garbage and stall | The same processes, and a schedule |
| A replica that is current, paused, down, wiped, or killed in its catch-up | Statements equal to the validators'. A paused one costs 5 s. A site's key gets no block. |
| An agent killed during a burst of overrides (9 times), or after a write that a file size limit tore (3 times) | The last confirmed override or the next one was in force. The failed write exits 1. |
| An agent killed in a solve | It signed nothing more for that solve, and followed the published row |
| After 35 s idle, the leader or another validator paused | A schedule after 0.5 to 4.3 s |
| After 40 s idle, 10 of 31 paused: from the leader on, after it, or at random | A schedule after 2.3 to 3.5 s. Each status showed 20 peers 8 s later. |
| After 35 s idle, two of four paused | `no_quorum` after 3 s at a validator, and 14 s at an agent and a meter |
| Whole-kWh meters, one with a clock 2 h ahead; a step from 500 to 2,300 kW under a limit of 2,000 | Readings had the validators' time. A drift solve opened after about 2 s, and a correction after about 50 s. |

## Wrong guesses

- `gridquorum read --replica` did not accept a discarded block, since it reads the members first. Only the library did.
- Schedules that took 45 s were the documented limit on a site's requests, not an effect of the fault.

## Not tried

Links that drop packets instead of paused processes, idle times of hours, a relay process under a city's load, a really full disk, and `serve --replica`.
