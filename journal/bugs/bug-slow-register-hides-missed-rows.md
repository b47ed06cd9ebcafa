# A slow register hid every missed row

**Found by** running the attack tests with the default meter card, whose heat registers may be an hour old. Simulated cards are exact by default.

**Symptom.** A heat plant that supplied nothing kept its whole range, so the plans went on relying on it. Its final bills were right.

**Cause.** Only the provisional runs score missed rows, and only in measured intervals. Their window has two intervals, in which a repeated value of a slow register proves nothing.

**Fix.** `settlement/slow_registers.py` compares the register's advance in the last two hours with the rows until one sample age ago. That advance is an upper bound, so a site that follows its rows never misses one.

| Option | Why not |
| --- | --- |
| Score in the final run | A day late |
| A window of two hours for the provisional run | It measures every meter with the default heat card for four times as many intervals. |

That alone changed nothing: a dead plant still kept 400 kW. A failing range is lifted once the meter projects that the site delivers its row, and the projection of a slow register follows the row.
For a coarse meter that projection is now at most what the register has advanced in the interval (`limit_to_registers`), and the plant keeps 4 kW.

**Limit.** A repaired plant whose register is hourly regains its range more slowly. The advance also has the last hour's energy, so a plant with an hourly register is scored below a quarter of its rows, instead of a half.

**Tests.** `tests/market/test_slow_register_misses.py`.
