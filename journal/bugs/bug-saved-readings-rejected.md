# Saved readings were reported as replays after a resend

**Found by** the history tester and the clients tester, both models.

**How it showed.** A relay was paused after it had passed on 30 readings. All were accepted, and `submit` reported 24 as not saved.

**Cause.** The ledger knew a meter's last 4 readings, and a flight has up to 48. The client searched earlier blocks for the rest, with the wrong range, and only one search at a time.

**Fix.** The ledger remembers 64 verdicts for each meter, and the search is gone. Repairing it would not have sufficed, since a validator can omit entries from an answer.

**Cost.** 528 bytes of state per meter. A copy's result has the copy's height.

**Test.** `tests/market/test_verdicts.py`: `test_whole_flight_of_saved_readings_is_known_whatever_others_replay`.
