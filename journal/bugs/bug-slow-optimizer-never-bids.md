# A slow optimizer's results were discarded

**Found by:** the clients tester, a model.

**Symptom:** An own optimizer whose step took 70 ms bid in a few of 50 rounds, and an early bid was published.

**Cause:** When the result arrived, a newer round was open. The agent dropped the result, and started that round's step.

**Fix:** The agent finishes and signs the request that it has begun, and then takes the latest.

**Cost:** None.

**Test:** `tests/deployment/test_slow_optimizer.py`, `test_result_that_arrives_after_later_rounds_have_opened_is_signed`.
