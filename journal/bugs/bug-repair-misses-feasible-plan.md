# A repair can miss the feasible decisions of a small park

**Found by** `python -m tests.oracle.differential --plant parks`.

**Symptom.** Of about 400 parks used for tuning, seeds 25 and 115 fail their first solve as `unconverged`, although HiGHS finds a plan. They publish in their third and second solve, whose repairs draw other turns. None of 200 fresh parks failed. Which parks fail changes with any change of the search.

Parks also miss the target of twice a convex solve's rounds: they take about three times as many. With sites that answer up to three rounds late, generated districts took 124 rounds against 43, since each stage awaits them. A district that is feasible only while relaxed searches for up to 46 s before it fails.

**Cause.** The problem is NP-hard, and a repair is a local search in which one site moves at a time. Park 25 needs two batches to move under an engine that has no output but its maximum, and another engine to take over when that one stops.

**Failed attempts.** Of the test's four parks, only 25 failed its first solve at the time.

| Change | Result |
| --- | --- |
| Vary the turns from the 8th on, instead of the 32nd | Park 25 publishes in 372 rounds, and park 115 fails after 608. |
| Up to 1,024 turns, and all but the last 5 s instead of half of the time | Park 25 fails after 1,122 rounds instead of 446. |

So the order of the turns decides, and more of them do not help.

**Still open.** An exact search needs the sites' constraints, which they do not reveal. More turns (512 instead of 256) changed nothing, since the time ends first.

**Test.** `test_hardest_parks_publish_in_their_first_solve` in `tests/oracle/test_parks.py` is expected to fail.
