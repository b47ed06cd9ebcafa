# A relay's quota turned a meter's valid readings into replays

**Found by** the entries tester, a model.

**How it showed.** After about 16,400 of 22,000 queued readings, the queue shrank by 0.9 a second, and valid readings were rejected and deleted.

**Cause.** A relay refused part of a flight, and admitted a later reading once the quota had refilled. The burst of 1 MiB was also far below a meter's queue.

**Fix.** After refusing a reading, a relay refuses that meter's later ones until the first is admitted or saved, or for 30 s if it is not resent. Readings that can take effect have their own quota, whose burst holds a full queue.

**Cost.** A hostile meter can add 21 MiB at once through each relay. Its long-run rate for readings is unchanged. A relay checks whether each reading is pending.

**Test.** `tests/validator/test_relay_quotas.py`: `test_no_reading_overtakes_one_that_the_quota_has_refused` and `test_meter_is_not_refused_while_its_full_queue_drains`.
