# The simulator never reconnected a replaced validator

**Found by** a sweep, `python -m tests.simulator --handover --seeds 49`.

**How it showed.** The seed made no progress. Only the replaced validator and a Byzantine one had finalized the handover, and then all the others lost their power.

**Cause.** The simulator's, not the product's. After a boot or a healed split, a host dialed only the seats' latest holders. A real validator dials the committee that it knows, and fetches the handover from the replaced validator.

**Fix.** The simulated network dials a replaced host from every host that still accepts its key. Seed 438 then showed that the checker blamed a replaced validator for its successor's lost disk, so it now keeps lost terms by key. And in seed 582 it had forgotten that a replaced validator's clock had helped to move the ledger ahead.

**Test.** `test_restarted_validators_fetch_the_handover_from_the_replaced_validator` in `tests/simulator/test_handover.py`.
