# Reports of 64 zones overloaded the agent

**Found by:** the clients tester, a model.

**Symptom:** An override waited about 50 s behind them.

**Cause:** Each input recomputed the limits of all devices twice, and had its own write.

**Fix:** A timeline keeps its limited set-points until its own state changes. All changes during one write share the next
computation and write, and the file and MQTT gateways apply what has arrived before they wait for the disk.

**Cost:** An input can wait for the write in progress and then its own.

**Test:** `tests/deployment/test_live_faults.py`, `test_burst_of_inputs_shares_its_computations_and_writes`.
