# What the code assumes of its libraries

A review of `network`, `protocol/keys.py`, the local solver's last resort, and the MQTT and HTTP gateways, against
the libraries' source or manuals, by a model. A second model checked the rows on paho, PyNaCl's bindings and OpenSSL's
signature check against their source again, and added the disk and zstd. "Read" means that it was not also provoked in a test.

## MQTT: acknowledged inputs were lost

The agent used aiomqtt 2.5.1 with a persistent session, and assumed that the broker keeps an input until the agent
has it on disk. aiomqtt puts a message in a queue in memory, and paho acknowledges it as soon as that returns. So a
backlog moved into memory at network speed, ahead of the fsyncs.

| 300 readings wait at the broker; SIGKILL after 20 results | Stored after the restart |
| --- | --- |
| aiomqtt, three runs | 21, 33, 21 |
| paho with `manual_ack` (`tests/deployment/test_mqtt.py`) | 300 |

The guide had said that only the agent's result confirms an input, but few senders would resend.

| Option | Verdict |
| --- | --- |
| Store inside a `queue_type` subclass, before paho acknowledges | Not built. aiomqtt turns any exception there, also a full disk, into a disconnection. |
| Block paho's thread until the event loop has stored the input | Not built. The shutdown then waits on a thread that waits on the loop. |
| paho alone, acknowledging from the event loop | Chosen. One dependency fewer, and the broker's window of 20 messages bounds the queue. |

The aiomqtt version is the parent of the commit "Acknowledge MQTT inputs only once they are stored".

| Other assumption | Source | Result |
| --- | --- | --- |
| `subscribe` raises if the broker refuses | It returns the reason codes | Now logged (read) |
| A password is sent | Only with a user name | `password_file` alone is now a config error |
| A retained status is current | It outlives the agent | A will replaces it with `null` |
| A connection attempt that times out is closed | aiomqtt leaves the socket open | Gone with aiomqtt (read) |
| A new output cannot be overtaken | paho resends unacknowledged messages after `on_connect` | Outputs wait for the SUBACK (read) |
| Any bad host is retried | paho's thread retries only `OSError`, and dies of a `UnicodeError` | The host is checked in the config |
| TLS checks the broker's name | paho passes `server_hostname` | Holds; now tested, with a password |

## libsodium: the next major version accepts other signatures

Validators that disagree on one signature split. The tests pin the edge cases, but only `requirements.lock` pinned
PyNaCl, and an install from a wheel ignores that file.

| Assumption | Source | Result |
| --- | --- | --- |
| Verification is the same in every version | `ed25519/ref10/open.c`: 1.0.18 to 1.0.22 compare R exactly. The master branch accepts a difference of small order. | `pynacl==1.6.2` in `pyproject.toml`. Run `tests/golden/test_ed25519.py` before raising it. |
| `is_valid_point` refuses every key outside the main subgroup | PyNaCl 1.6.2 updated libsodium for CVE-2025-69277 | The same pin |
| `crypto_sign_open` checks the key's length | PyNaCl passes the pointer unchecked | Holds only because the decoders fix the length, and an entry shorter than 96 bytes has no payload |

A PyNaCl that is built against the system's libsodium is outside this pin.

## TLS and TCP

| Assumption | Source | Result |
| --- | --- | --- |
| With `CERT_NONE`, the server still proves that it holds its certificate's key | OpenSSL's `tls_process_cert_verify` does not consult the verify mode | Holds (read) |
| 1.3 s is enough to connect | `create_connection` includes the lookup, and uvloop tries addresses in turn | Wrong. With a slow name server, or a first address that drops packets, no attempt ever succeeded. The lookup is now outside the timeout, and each address has its own. |
| `listen_host = "::"` also accepts IPv4 | uvloop sets `IPV6_V6ONLY` | Wrong, and the default was IPv4 alone. The default is now both. |
| A connection closes after 4 s without an answer | `tcp_keepalive_timer` compares the user timeout with the whole idle time | A listener's idle connection closes after one lost probe. It costs a redial, so it stays (read). |

## The disk and zstd

| Assumption | Source | Result |
| --- | --- | --- |
| A rename is durable only after a sync of its directory | The simulated disk drops unsynced entries | Removing that sync from the log, the manifest or the archive each fails `tests/storage/test_crashes.py` |
| A failed sync can succeed when retried, without the data | Linux reports a write error once per descriptor | The disk refuses everything after its first error |
| A zstd stream writer returns all of a flushed chunk | It holds back output beyond `write_size` | Holds: 6,468 random frames around 128 and 256 KiB, with receivers that miss chunks, came back intact |

## PIQP

| Assumption | Source | Result |
| --- | --- | --- |
| The multipliers have the opposite sign of ours, and infinite bounds are allowed | Its stationarity condition has `+ A'y`; `PIQP_INF` | Holds |
| Changing `solver.settings` in place has effect | The binding returns a reference | Holds |
| An infeasible program returns the last iterate | Since 0.7 it returns a certificate, and `x` is meaningless | Harmless, since the rows are checked and the status is not trusted |
| Any version will do | 0.6.4 fixed an out-of-bounds access, and 0.7 false reports of infeasibility | `piqp>=0.7` |

The status is never read. A feasible result at the iteration limit is polished by the active-set method, and is
bid as it is if that fails too; the convexity check and the cost gap would show it.

## aiohttp

| Assumption | Source | Result |
| --- | --- | --- |
| An exception in a handler stops the agent | It is logged, and answered with 500 | Wrong. After a failed write the agent ran on with a state that was not on disk. It now stops. |
| Every refusal is JSON | An oversized body raises a plain-text 413 | Now JSON |
| `client_max_size` bounds a compressed body | `read` counts decompressed bytes, in bounded chunks | Holds since 3.14.1 (CVE-2025-69223, CVE-2026-54278), which is now required (read) |
