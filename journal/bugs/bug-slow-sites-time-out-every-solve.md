# Beside several large slow sites, every solve failed

**Found by:** The reviewer of the changes for slow sites, a model, with the differential and delays in simulated time. Feasible solves failed in 4 of 14 stressed districts.

**Symptom:** Two of the four [cut a late site's fallback](bug-late-site-gets-unsigned-row.md). In the other two, 8 of 21 and 8 of 12 sites were up to 5.6 s late, and no solve was ever published.
A district of five real agents showed the same in five of six mixes of delays. Some of those solves were called infeasible, and refused bids.

**Causes:**

1. Such a solve has three to six steps, and a first one needs dozens. Each timeout discarded the search, so the next solve failed in the same way.
2. After the balance deadline, stale lagging sites count as held. The quick rounds then drove the price to its maximum, and the other sites' bids "proved" that no plan exists.
3. A pacing site timed out 5 s after each bid, even if its answers were known to take longer.

**Fix:** The next solve resumes a paced search that has timed out, and a repeat follows while that makes progress. A search at a quarter of the price limit is not resumed, since a constraint is in its way.
A search whose stale lagging sites have the room to balance it has no verdict. A lagging site's timeout is twice its latency, from 5 to 10 s.

All six mixes, with up to 9 s of delay, now get a first plan within seven minutes. The two stressed districts get one after 1 and 11 timeouts.

**What failed:** Balancing around the standing bids of several large sites, as around one, without modelled rounds. Of 39 stressed districts, five then had a feasible solve time out, against two: the attempt uses the time in which the slow sites could have moved.

**A regression:** The tester of that fix, a model, had an engine fail beside two sites that take 5.5 s. Only a diesel that takes 3.5 s could replace it, and it stayed detached, since the latencies of the pacing sites are unknown when a solve opens. So it got no new prices, and the solve timed out.
The detached sites that have answered by the pacing sites' first bids now pace too, unless they are tiny. Of four such mixes of delays, two timed out and two took 55 and 60 s. All four are now published, after 36 to 58 s. Before the regression three took 23 to 31 s, and one failed.

**Still open:** If that diesel is slower than the pacing sites, it stays detached and the solve times out, as it did before.
A single solve can time out, since 60 s allow only ten answers of 6 s. That also happens if plant fails beside two large sites that take 0.9 s. In that trace the solve gave up its margins, a fallback and two shifts in turn, and each release began again from the last plan and took up to 14 s to reach the price limit. The next solve was published.

Of seven small parks in which the tester of slow sites had found failures, four still had a timeout, and one of them, with three slow sites, had no plan for nine solves in a row. Two traces show further causes: each probe of an on/off repair costs a slow answer, and with rounds of 1 s a price takes 16 s to reach its limit before a repair or release begins.
Beginning the search again when a detached site starts to pace a failing one changed no failure in 36 parks.

**Cost:** A district whose solves time out keeps solving while its duality gap falls.

**Tests:** `test_district_gets_a_first_plan_although_no_single_solve_has_enough_slow_answers` in `tests/market/test_slow_sites.py`. `test_first_solve_beside_several_large_slow_sites_is_published` is expected to fail, as is the slower case of `test_outage_is_covered_by_a_supplier_that_began_as_detached` in `tests/market/test_slow_site_waits.py`.
