# A register that read 0 was billed as a wrap

**Found by** the money tester, a model.

**How it showed.** A register at 4.24 GWh read 0 for 75 minutes. The fifth 0 was accepted, 59,467 kWh were billed for 8,000, and the true readings were flagged.

**Cause.** A fall to 0 is an advance modulo 2^32, and 0 was exempt only while that advance exceeded the rating.

**Fix.** A fall to exactly 0 is never a wrap. The gateway also interpolates no boundary between a 0 and another value.

**Cost.** A register that wraps to exactly 0 has that one reading refused.

**Test.** `tests/market/test_honest_meters.py`, `test_zeros_are_no_wrap_at_any_register_value`.
