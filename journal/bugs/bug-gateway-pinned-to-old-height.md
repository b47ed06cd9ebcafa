# One validator kept a gateway at old heights

**Found by** the guards tester, a model.

**How it showed.** A faulty validator pushed height 1 first, and answered each read after 0.9 s. After 45 s the gateway was at height 50 of 405.

**Cause.** The observer read a gap one header at a time, from the first validator that answered at all.

**Fix.** It reads pages, and asks one more validator every 0.5 s, up to f + 1. A gateway skips a gap of more than 1,024 heights, serves the latest, and then reads its history again. Waiting for several first pushes would only have narrowed the race.

**Cost.** A long gap is read up to f + 1 times. The metrics do not count the events of skipped heights.

**Test.** `tests/client/test_observer.py`; `tests/gateway/test_follower.py`: `test_skipped_heights_are_served_at_once_and_then_read`.
