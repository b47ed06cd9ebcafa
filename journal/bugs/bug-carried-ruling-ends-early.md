# A liable site paid twice if a neighbour missed one reading at midnight

**Found by:** By the bills tester, a model, after the first fix.

**Symptom:** A silent site paid the same 600 kWh as `restitution` and as `correction`.

**Cause:** A carried ruling ended with the first gap of any meter of its balance.

**Fix:** It stays carried while a meter of the balance is silent.

**Test:** `tests/final_run/test_late_energy.py`, the cases with two gaps.

**Cost:** None.
