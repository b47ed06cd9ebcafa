# A reading that was signed a day ahead was resent without end

**Found by** the clients tester, a model, as a lead.

**How it showed.** 928 rejections in 3 minutes.

**Cause.** `future_reading` was no verdict: the queue retried it every 5 s, and anybody could replay it once its time had come.

**Fix.** It is final, and the queue drops the reading. The service and the agent already refuse an input that is ahead of their checked clock.

**Cost.** That reading is lost, and the next one covers its energy.

**Test.** `tests/meter/test_service.py`: `test_reading_that_was_signed_a_day_ahead_is_sent_once`.
