# `meter_silent` held all earnings

**Found by** the money tester, a model.

**How it showed.** The grid's readings were queued for three hours, and 125 of its earnings were held.

**Cause.** `hold_money` treated every flag as a possible lie.

**Fix.** A silent site keeps its earnings. What the next meter up cannot explain is still held, since a dead meter would otherwise be paid for its schedule without limit.

**Cost.** None.

**Test.** `tests/market/test_late_readings.py`, `test_silent_supplier_keeps_its_earnings`.
