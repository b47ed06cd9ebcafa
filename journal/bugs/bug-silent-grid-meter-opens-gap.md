# An outage of the grid's meter opened a case among honest meters

**Found by** the core tester, and traced by the meter tester, both models.

**How it showed.** The district imported 2,288 kW through a connection of 2,030 kW while that connection's meter was silent. A `district_gap` case opened, which needed a ruling.

**Cause.** A silent meter's energy was bounded by its site's connection. The grid connection does not choose its flow, and sites within their own connections can together exceed it.

**Fix.** In an interval that its readings do not measure, the bound of a grid connection's electricity is at least its meter's rating (`gap_checks.py`). Late readings are still checked.

**Cost.** Meters that show more than the grid connection's limit open no case until the grid's readings arrive.

**Test.** `tests/market/test_silent_grid_meter.py`.
