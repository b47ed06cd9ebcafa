# A crash during a renewal let limits and fallbacks add up

**Found by** the fleet's author, a model.

**Symptom.** By the design: a renewed high limit could outlive another charger's low one, which then rose to its fallback.

**Cause.** Profiles were renewed in any order.

**Fix.** No limit above its fallback gets a later expiry than any limit below its own.

**Test.** `test_limit_above_its_fallback_is_renewed_after_those_below_theirs` in `tests/chargers/test_quirks.py`. `tests/chargers/test_closed_loop.py`.

**Cost.** A renewal takes two round trips.
