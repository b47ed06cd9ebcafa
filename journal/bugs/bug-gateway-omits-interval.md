# A read error dropped an interval from the API

**Found by** the history tester, a model.

**How it showed.** As in [the limit of 16 schedules](bug-gateway-omits-current-interval.md), and once after a read error.

**Cause.** Incomplete documents were served, and kept until the next schedule or bill.

**Fix.** They are marked and read again. Meanwhile `plan` and `site` answer 503.

**Cost.** Those two answers are unavailable while no validator serves the older schedule.

**Test.** `tests/gateway/test_documents.py`: `test_schedule_that_a_read_error_has_left_out_is_read_again`.
