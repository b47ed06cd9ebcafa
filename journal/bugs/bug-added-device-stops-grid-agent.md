# A device that was added within a solve raised an exception in the grid's agent

**Found by** the tester of the market's fixes, a model, in one process.

**Symptom.** A site adds a device once a forecast has its column. If that happened between a grid agent's bid and its tariff, the agent raised `ValueError` or `IndexError`. The [revised tariff](bug-own-generator-billed-as-peak.md) had widened that window from the first round to the whole solve.

**Cause.** The tariff paired the controls of the old plan with the new devices.

**Fix.** A plan of replaced devices declares no tariff. The agent asks for a solve, which declares one.

**Test.** `tests/market/test_own_generator_bills.py`: `test_device_that_is_added_between_a_bid_and_its_tariff_is_declared`.
