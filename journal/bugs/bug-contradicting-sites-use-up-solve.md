# Sites that contradicted themselves used up a solve's time

**Found by** `benchmarks.attacks`, with 40 of 100 sites in the mode `adaptive`.

**Symptom.** One feasible solve timed out, and seven others took 29 to 45 s.

**Cause.** Such a site drifts too slowly for admission, which compares four answers. It was held only by a retry, once its drift had made the search infeasible.
From round 40 on, 8 to 24 sites contradicted their first answers, and the search went on with them. In the failed solve, the proof of infeasibility came after 57.7 s, and the retry had 2.3 s.
Earlier versions had the same rule. Their runs passed because each proof happened to come in time.

**Fix.** A search that has had 80 steps, or half of the time until its plan is due, holds each such site at once, within the same solve (rule 4 of `solve/rounds.py`).

| 40 attackers | Failed solves | Longest solve | Their gain |
| --- | --- | --- | --- |
| Before | 1 of 20 | 60.1 s | -8,653 |
| After | 0 of 14 | 28.5 s | -5,581 |

**Rejected, by reasoning only.** A retry for each contradiction would let the sites take turns, and use up all six. Holding a site from the first round on would hold an honest optimizer
whose small errors harm no search.

**Cost.** An optimizer whose errors exceed 2 W can now be held in a long search. A held site denies no certificate, so it pays no surcharge; it could have had the same plan by bidding its row.
A site that also checks its bids against its first is not held, and is bounded only by the search deadline.

**Test.** `test_site_that_contradicts_itself_is_held_while_the_search_has_time` in `tests/market/test_containment.py`.
