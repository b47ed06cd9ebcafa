# A restarted validator's last clients returned after minutes

**Found by** a model, in [the run of 40,000 sites](../city-run.md).

**How it showed.** Ten restarted validators voted after 35 s, and their last client returned after 272 s.

**Cause,** from the code. While a validator catches up, it closed each client's connection after the handshake. Its 14,000 clients so made 2,100 handshakes a second for the whole time, which is the capacity of a healthy machine's relay processes. On a slower one they failed, and each failure doubled a client's redial window, up to 175 s.

**Fix.** From 1,000 sites on, such a validator sends a `Postponement` and keeps the connection. The client uses its other validators. The validator closes the connection once it can serve, and the client redials within its shortest window: 6 s for its relay and 16 s for a standby, at 40,000 sites. So each client makes two handshakes, however long the catch-up takes.

| Option | Fails on |
| --- | --- |
| A lower limit on the window | The load stays, and a slow machine never finishes a handshake in time. |
| Admit the waiting connection | A witness's connection has other limits, and 14,000 subscriptions would arrive in one step. |
| Hold connections before the witnesses have been heard | A validator that learns of a later epoch must ask them again. |

**Not measured.** The run of 40,000 sites was not repeated. A machine that cannot finish one wave of handshakes still widens some windows.

**Test.** `test_client_does_not_redial_until_the_validator_can_serve` in `tests/validator/test_waiting_clients.py`.
