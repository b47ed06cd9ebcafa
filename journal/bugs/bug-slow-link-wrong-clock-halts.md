# One wrong clock halted the ledger at round trips over 1 s

**Found by** the storage tester, a model.

**How it showed.** With one clock of four 30 s fast and another validator down, no block followed in 45 s at round trips of 1.2 s, and no status named the clock.

**Cause.** A status counted as a sample only if its round trip was under 1 s, to exclude those that had waited in a buffer. Without samples, each validator used its own clock.

**Fix.** The 1 s now counts on top of the link's measured round trip, up to the supported 3 s.

**Cost.** On a link whose whole delay is in one direction, a sample is wrong by half of it, so beyond 2 s a validator can report a `clock_skew` that it does not have.

**Test.** `tests/simulator/test_clocks.py`, `test_wrong_clock_is_corrected_at_any_supported_round_trip`.
