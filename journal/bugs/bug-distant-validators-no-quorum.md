# Distant validators counted as down

**Found by** a tester, a model, as a lead.

**How it showed.** With a round trip of 500 ms, sites and meters reported `no_quorum`, and a gateway showed every validator as unreachable.

**Cause.** A status request on a new connection takes five round trips, and all shared one timeout of 2 s.

**Fix.** Each round trip has that timeout. A longer total would have delayed every service's start while a validator is paused. The estimate of a validator's clock now excludes the handshake too.

**Cost.** A faulty validator can hold a status request for 10 s instead of 2.

**Test.** `test_distant_validators_are_a_quorum` in `tests/client/test_slow_validators.py`.
