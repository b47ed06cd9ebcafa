# A client kept a dead link beside an isolated validator

**Found by** the history tester, a model.

**How it showed.** A meter that could reach two healthy validators saved nothing.

**Cause.** `replace_unreachable` spared the first validator of the order while any connection was open, and demoting the isolated relay put the unreachable one there.

**Fix.** While a connection is open, every validator that is unreachable for 10 s is replaced.

**Cost.** A site whose default relay is unreachable for its first 10 s uses another, as it already did after a disconnection.

**Test.** `tests/client/test_clients.py`: `test_client_with_a_dead_link_and_an_isolated_relay_tries_a_third_validator`.
