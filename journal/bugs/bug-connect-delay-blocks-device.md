# A gateway that ignores a connection's first second was never read

**Found by** the tester of public reports, a model.

**Symptom.** The device stayed `device_unreachable`.

**Cause.** Each timeout closed the connection.

**Fix.** Modbus TCP has transaction ids, so its connection survives a timeout: a new one five, and one that has worked two. RTU over TCP still reconnects.

**Test.** `test_gateway_that_ignores_a_new_connections_requests_is_read` in `tests/equipment/test_modbus.py`.

**Cost.** A dead connection is replaced one timeout later.
