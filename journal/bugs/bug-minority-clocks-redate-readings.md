# Two slow clocks of five made a meter sign false times

**Found by** the tester of halts, a model, with real processes.

**Symptom.** A meter's service with a right clock started during a halt. It adopted the time of two validators that had just become 10 minutes slow, and its reading was saved with that time.

**Cause.** Without a quorum, a meter took the time of f + 1 answers, which a minority of five or more validators can be. After a blackout, two slow and two right validators also resolved their tie
[in favour of the earlier time](bug-restart-with-wrong-clock-halts.md), and clients took the resulting skews as the median of all five.

**Fix.** A client leaves its time only if half of all validators' real clocks differ from it, which no minority can do. Stated skews suffice only if most of the answers share the client's time and report it as wrong:
a vote among those validators cannot have caused that. Without a quorum, half of all validators must also agree on the new time.

| Option | Fails on |
| --- | --- |
| Resolve the validators' tie in favour of the later time | It moves the ledger ahead for good if the minority is fast. |
| Adopt only a time that most real clocks have | With one validator of four down and one wrong, no client's wrong clock is corrected. |

**Cost.** A client whose clock is as wrong as a minority's may keep it until an absent validator returns. A meter submits nothing while the ledger has a time that its clock does not confirm.

**A client with a third time** still followed the validators' choice in such a tie, and a meter then submitted readings with it. Now a time that the client's own clock lacks is confirmed only by half of all validators' real clocks.
So that meter queues its readings until an absent validator returns, even if the validators' choice was right.

**Limit.** An agent with a third time still follows the ledger's. Two slow and two right clocks send the same messages as two right and two fast ones, so no rule can choose the right half.

**Tests.** `tests/client/test_confirmed_time.py`: `test_newly_wrong_minority_does_not_move_a_right_clock`, `test_minority_does_not_correct_a_wrong_clock`, `test_time_that_a_minority_has_imposed_on_the_ledger_is_not_confirmed`.
