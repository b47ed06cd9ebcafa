# A slow load of 1 kW failed a roll, and then had a schedule to itself

**Found by** the solves tester, a model, in a park with six engines and a kiosk that answered 0.5 to 1.8 s late.

**Symptoms.** A feasible roll failed after 30 to 43 s. In 8 of 21 runs, a late retry published the kiosk's bid alone, and held all eight punctual sites.

**Causes.** Each probe of a repair is a revision, which discarded a lagging site's bid and waited for its next one. So the repair ran out of time after a few turns.
A retry past the search deadline was overdue after its first block, which had only the lagging site's bid. An overdue solve refused every first bid, also in the grace period.

**Fix.** Probes suspend narrow lagging sites without decisions, and the stage after the repair awaits them again. An expected site's first bid counts in every stage, and restores the step scale.

**Rejected.** Merely keeping the lagging site's bid across probes lets its timeout expire, so the last stage could end without it. It would not help a correction either, which revises every site.

**Cost.** A repair does not use a narrow lagging site's flexibility beyond its last answer. A first bid costs an overdue solve a full round.

**Second fix.** The second solves tester, a model, gave the kiosk 1 kW of heat from a 5 kW boiler, and the roll failed again. The kiosk was wide in heat, so the probes awaited it. Now only the markets of the sites with decisions count.
That alone changed nothing. The kiosk also paces the search, whose price was still low when the repair began. A small duality gap made decisions with an imbalance of 21 kW count as feasible, so the repair ended unforced, and the later stages ran out of time.
In paced rounds, an imbalance beyond the tolerance now counts as infeasible. At delays of 1.2, 1.4 and 1.8 s, the first change alone passed none, the second alone one, and both together all three.
A slow site that is wide in a market with decisions is still awaited by every probe.

**Tests.** `tests/market/test_slow_site_repairs.py`, and `test_first_bid_in_the_grace_period_counts_after_the_search_deadline` in `tests/market/test_grace.py`.
