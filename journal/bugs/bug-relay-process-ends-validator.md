# A relay process's failure spread to its validator and to other clients

**Found by** a design review, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Without memory or descriptors for a replacement, the validator ended. | The error of the start reached the event loop, which ends the process on any error. | The start is retried every second, and reported as `relay_process`. The other shards and the votes go on. |
| The voting loop stood still until a killed process had exited. | `Popen.wait` on that loop | The loop polls for the exit. |
| A process that was only behind was killed, and all its clients redialed. | A backlog in its channel counted as a stall. | A frame beyond the limit closes only its own connection. The process is killed if it is also silent for 2 s. |

Dropping such a frame instead would have lost a receipt or a row without notice, while a closed connection makes the client ask again.

**Cost.** A stopped process with a full channel is replaced after 2 s instead of 0.5 s.

**Tests.** `tests/network/test_relay_processes.py`: `test_process_that_cannot_be_replaced_is_retried_and_affects_only_its_shards` and `test_backlog_closes_only_the_connections_that_would_add_to_it`. The wait for the exit has none.
