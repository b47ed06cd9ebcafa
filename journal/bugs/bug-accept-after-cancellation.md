# A stopping HTTP server accepted a connection and leaked it

**Found by** the log of a [test that timed out](bug-boot-during-acceptance-loses-limit.md) for another reason.

**Symptom.** `InvalidStateError` in asyncio's `_sock_accept`, when a client connected while the server stopped.

**Cause.** A cancelled `sock_accept` removes its reader only in the loop's next iteration, so the reader can still accept. uvloop loses that connection without an error.

**Fix.** The server waits until the listener is readable, and accepts in its own task.

**Test.** `test_connection_that_arrives_with_the_cancellation_stays_in_the_backlog` in `tests/network/test_http_server.py`.

**Cost.** None.
