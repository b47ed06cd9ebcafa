# A file's title scaled a load by four, and a declared zone was discarded

**Found by:** By the equipment tester, a model, after the first fix.

**Symptom:** `Total energy (kWh);4800` above a file in kW stored four times the load. `Time (UTC+1)` was refused although `timezone` declared that zone. `Unit of measure`, `Lastgang kWh`, `Prices in EUR / MWh` and `All times in UTC` were ignored.

**Cause:** Any bracketed unit in a title counted, and any zone in a file displaced the declaration, although a hint supplies no zone. I had tested only the spellings that I had thought of.

**Fix:** The unit of a figure states nothing, and titles with two units are refused. A declaration that agrees with the file applies. A title that states nothing else can state the zone. My first patterns were too wide: a further tester had `Total energy;4800;kWh` scale a load, and `Local time (converted from UTC)` shift it. A title's unit now needs `in` or `unit`, or a title of one cell without a number, and yields to a declaration. A column `load_w` beside a missing `load` is refused.

**Test:** `tests/deployment/test_several_senders.py`.

**Cost:** None.
